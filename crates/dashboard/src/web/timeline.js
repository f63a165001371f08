// What is a step waiting for? Its critical path stop by stop, beside what every machine was doing meanwhile.

import { $, ask, colour, el, link, picture, pointer, withTip } from "./dom.js";
import { byName, count, nanos, percent, plural, sum } from "./format.js";
import { breakdown } from "./phases.js";

const KINDS = { worked: "working", transit: "in transit", queued: "queued behind other work" };
const [GUTTER, AXIS, TALLEST] = [96, 20, 360];

let workspace = null;

const waited = (stop) => stop.transit + stop.queued + stop.worked;

function shares({ stops, duration }) {
  const share = ([kind, words]) => {
    const total = sum(stops.map(([, stop]) => stop[kind]));
    return el(`span.badge.${kind}`, `${nanos(total)} ${words} · ${percent(total / duration)}`);
  };
  return el("div.shares", Object.entries(KINDS).map(share));
}

function stopRow([, stop], duration) {
  const piece = (tag, length) => {
    const element = el(tag);
    element.style.width = percent(Math.max(0, length) / duration);
    return element;
  };
  const pieces = ["transit", "queued", "worked"].map((kind) => piece(`i.${kind}`, stop[kind]));
  const bar = el("div.bar", piece("span", stop.end - waited(stop)), pieces);
  const row = el("div.stop", el("span", stop.process), el("span.quiet", stop.longest), bar, el("span", nanos(waited(stop))));
  const times = Object.entries(KINDS).map(([kind, words]) => `${nanos(stop[kind])} ${words}`);
  return withTip(row, () => [`${stop.process}: ${stop.longest}`, stop.line, ...times].join("\n"));
}

/** One row for each machine, holding the positions of its lanes. */
function machineRows({ lanes }) {
  const machines = [];
  lanes.forEach((lane, at) => {
    if (lane.is_agent || !machines.length) machines.push({ name: lane.name, lanes: [] });
    machines.at(-1).lanes.push(at);
  });
  return machines.sort((a, b) => byName(a.name, b.name));
}

function drawAxis(pen, x, duration, height) {
  for (let tick = 0; tick <= 5; tick++) {
    const time = (duration * tick) / 5;
    pen.fillStyle = colour("line");
    pen.fillRect(x(time) - 1, 0, 1, height);
    Object.assign(pen, { fillStyle: colour("quiet"), textAlign: tick === 5 ? "right" : "center" });
    pen.fillText(nanos(time), x(time), height + AXIS / 2 + 2);
  }
}

function drawWork(pen, x, trace, shown, pitch) {
  const [own, other, every] = [colour("blue"), colour("quiet"), Math.ceil(13 / pitch)];
  shown.forEach((row, at) => {
    Object.assign(pen, { fillStyle: other, globalAlpha: 1, textAlign: "left" });
    if (at % every === Math.floor(every / 2)) pen.fillText(row.name, 0, (at + 0.5) * pitch, GUTTER - 8);
    for (const [start, end, , isOwn] of row.lanes.flatMap((lane) => trace.lanes[lane].spans)) {
      const left = x(Math.max(0, start));
      Object.assign(pen, { fillStyle: isOwn ? own : other, globalAlpha: isOwn ? 0.75 : 0.3 });
      pen.fillRect(left, at * pitch, Math.max(0.4, x(end) - left), pitch > 3 ? pitch * 0.8 : pitch);
    }
  });
  pen.globalAlpha = 1;
}

function drawPath(pen, x, { stops }, shown, pitch) {
  const rowOf = new Map(shown.flatMap((row, at) => row.lanes.map((lane) => [lane, at])));
  Object.assign(pen, { strokeStyle: colour("red"), lineWidth: 1.75, lineJoin: "round" });
  pen.beginPath();
  stops.forEach(([lane, stop], at) => {
    if (!rowOf.has(lane)) return;
    const y = (rowOf.get(lane) + 0.4) * pitch;
    pen[rowOf.has(stops[at - 1]?.[0]) ? "lineTo" : "moveTo"](x(stop.start), y);
    pen.lineTo(x(stop.end), y);
  });
  pen.stroke();
}

/** Every machine, or the processes of the one that was clicked. */
function lanes(trace, parent, machine = null) {
  const shown = machine?.lanes.map((lane) => ({ name: trace.lanes[lane].name, lanes: [lane] })) ?? machineRows(trace);
  const pitch = Math.min(24, TALLEST / shown.length);
  const height = pitch * shown.length;
  const canvas = picture(height + AXIS, (pen, width) => {
    const x = (time) => GUTTER + ((width - GUTTER) * time) / trace.duration;
    drawAxis(pen, x, trace.duration, height);
    drawWork(pen, x, trace, shown, pitch);
    drawPath(pen, x, trace, shown, pitch);
  });
  const rowAt = (y) => shown[Math.floor((y * (height + AXIS)) / pitch)];
  withTip(canvas, (x, y) => {
    if (!machine || !rowAt(y)) return rowAt(y)?.name;
    const pixel = trace.duration / (canvas.clientWidth - GUTTER);
    const [time, lane] = [(x * canvas.clientWidth - GUTTER) * pixel, trace.lanes[rowAt(y).lanes[0]]];
    const near = lane.spans.filter(([start, end]) => start - 2 * pixel <= time && time <= end + 2 * pixel);
    const longest = near.sort((a, b) => b[1] - b[0] - (a[1] - a[0])).slice(0, 4);
    return [lane.name, ...longest.map(([start, end, label]) => `${lane.labels[label]}: ${nanos(end - start)}`)].join("\n");
  });
  canvas.onclick = (event) => machine || lanes(trace, parent, rowAt(pointer(canvas, event)[1]));
  const title = machine
    ? [link("← All machines", () => lanes(trace, parent)), ` · ${machine.name}`]
    : ["Every machine", el("span.quiet", " · this step in blue, others in grey, the path in red. Click one for its tasks")];
  parent.replaceChildren(el("h3", title), canvas);
  return parent;
}

function show(trace) {
  const stops = el("div.scrolls", trace.stops.map((stop) => stopRow(stop, trace.duration)));
  stops.style.maxHeight = `${TALLEST + AXIS}px`;
  const path = el("div", el("h3", "The critical path", el("span.quiet", ` · ${plural(trace.stops.length, "stop")}`)), stops);
  $("traced").textContent = `Step ${count(trace.step)}: ${nanos(trace.duration)}, across ${count(trace.lanes.length)} processes`;
  $("path").replaceChildren(...breakdown(trace.breakdown), shares(trace), el("div.halves", path, lanes(trace, el("div.lanes"))));
}

function say(text) {
  $("traced").textContent = "";
  $("path").replaceChildren(el("p.quiet", text));
}

export function offerTrace(name) {
  if (name === workspace) return;
  workspace = name;
  $("trace").disabled = !name;
  say("Records the next few steps on every process, shows where their time goes, and follows the last one back through all that it waited for.");
}

$("trace").onclick = async () => {
  const asked = workspace;
  $("trace").disabled = true;
  $("traced").textContent = "Tracing…";
  try {
    const trace = await ask("trace", { workspace }, "POST");
    if (asked === workspace) trace ? show(trace) : say("No step ran while the trace was being taken.");
  } catch (error) {
    say(`There is no trace: ${error.message}`);
  }
  $("trace").disabled = !workspace;
};
