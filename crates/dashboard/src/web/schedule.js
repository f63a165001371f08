// Is it on schedule? A verdict, the figures behind it, and their past.

import { $, ask, colour, el, link, rows } from "./dom.js";
import { byName, bytes, count, plural, span } from "./format.js";

const STALLED_SECONDS = 5;
/** A step that failed within so many of the chart's last points decides the verdict. */
const RECENT_POINTS = 5;
const CHART_HEIGHT = 170;
const MOST_SCALARS = 12;

let shown = null;
let points = [];

// Only its user knows what a job is meant to reach, so the goals are kept in the browser.
const setting = (what, workspace) => Number(localStorage.getItem(`${what}/${workspace.status.name}`)) || null;

function verdict(workspace, isFresh) {
  const { status, steps_per_minute: rate, stalled_seconds: stalled } = workspace;
  const goal = setting("goal", workspace);
  if (!isFresh) return ["bad", "No leader", ""];
  if (status.loading_bytes) return ["warn", "Loading", `${bytes(status.loading_bytes)} of ${bytes(status.bytes)} to go`];
  if (stalled >= STALLED_SECONDS) {
    return ["bad", "Stalled", `${plural(status.pending, "step")} waiting, and none has committed for ${span(stalled)}`];
  }
  if (status.is_checkpoint_damaged) return ["bad", "Checkpoint damaged", "save now, to replace the damaged parts"];
  const failure = points.slice(-RECENT_POINTS).some((point) => point.failed) && workspace === shown?.workspace;
  if (failure) return [rate ? "warn" : "bad", "Steps are failing", workspace.outcomes.last_failure ?? ""];
  if (!rate && !status.pending) return ["idle", "Idle", "no steps are being submitted"];
  const copies = status.missing_copies ? `rebuilding ${plural(status.missing_copies, "shard")}` : "";
  if (!goal) return ["good", "Running", copies];
  const against = [`${count((100 * rate) / goal)}% of the goal`, copies].filter(Boolean).join(", ");
  return rate >= goal ? ["good", "On schedule", against] : ["warn", "Behind", against];
}

function lastSave({ status, saved_seconds_ago: ago }) {
  if (!status.checkpoint) return "never";
  return ago == null ? `step ${count(status.checkpoint.step)}` : `${span(Math.max(1, Math.round(ago)))} ago`;
}

function saveNote({ status, unsaved_steps: unsaved }) {
  const notes = [`${plural(unsaved, "step")} since`];
  if (status.saving?.left_bytes) notes.push(`saving, ${bytes(status.saving.left_bytes)} to go`);
  if (status.damaged_parts) notes.unshift(`${plural(status.damaged_parts, "damaged part")} in kept checkpoints`);
  return notes.join(" · ");
}

function progress(workspace) {
  const { status, steps_per_minute: rate } = workspace;
  const left = (setting("until", workspace) ?? 0) - status.step;
  if (left <= 0 || !rate) return `${count(status.pending)} pending`;
  const end = new Date(Date.now() + (60_000 * left) / rate);
  return `done in ${span((60 * left) / rate)}, at ${end.toLocaleTimeString([], { timeStyle: "short" })}`;
}

function figures(workspace) {
  const { status, rollbacks } = workspace;
  const { failed_steps: failed, skipped_batches: skipped, last_failure: failure } = workspace.outcomes;
  const failures = failure ? `${count(skipped)} skipped. Last: ${failure}` : `${count(skipped)} skipped`;
  const figure = (kind, name, value, note) =>
    el(`div.figure.${kind}`, el("span", name), el("b", value), el("span", note, { title: note }));
  const losses = rollbacks ? `${plural(rollbacks, "rollback")}: ${workspace.last_rollback}` : "no rollbacks";
  return [
    figure("rate", "Steps a minute", count(workspace.steps_per_minute), "over the last 10 seconds"),
    figure("latency", "Median latency", span(workspace.p50), `p99 ${span(workspace.p99)}`),
    figure("step", "Step", count(status.step), progress(workspace)),
    figure(status.damaged_parts ? "saved.warn" : "saved", "Last checkpoint", lastSave(workspace), saveNote(workspace)),
    figure(status.lost_steps ? "lost.warn" : "lost", "Lost steps", count(status.lost_steps), losses),
    figure(failed || skipped ? "failed.warn" : "failed", "Failed steps", count(failed), failures),
  ];
}

/** Checkpoints and failed steps as ticks along the bottom, and rollbacks as lines. */
function drawEvents(plot) {
  const { ctx: pen, bbox: box } = plot;
  for (const { time, lost, failed } of points.filter((point) => point.saved || point.lost || point.failed)) {
    const [x, height] = [plot.valToPos(time, "x", true), lost ? box.height : (failed ? 14 : 7) * devicePixelRatio];
    pen.fillStyle = colour(lost || failed ? "red" : "green");
    pen.fillRect(x - devicePixelRatio, box.top + box.height - height, 2 * devicePixelRatio, height);
  }
}

const fromZero = { range: (_, __, highest) => [0, 1.1 * highest || 1] };

function chart(parent, format, lines, hooks = {}, scale = fromZero) {
  const faint = { stroke: () => colour("line"), width: 1 };
  const axis = { stroke: () => colour("quiet"), font: "11px Inter, system-ui", grid: faint, ticks: { show: false } };
  const clock = (time) => new Date(1000 * time).toLocaleTimeString("en-GB");
  const line = ([label, name, more]) => ({
    label, stroke: () => colour(name), width: 2, points: { show: false },
    value: (_, value) => (value == null ? "" : format(value)), ...more,
  });
  const plot = new uPlot({
    width: parent.clientWidth, height: CHART_HEIGHT, hooks, padding: [8, 24, 0, 0],
    cursor: { sync: { key: "time" }, drag: { x: false }, y: false },
    scales: { y: scale },
    series: [{ label: " ", value: (_, time) => (time == null ? "" : clock(time)) }, ...lines.map(line)],
    axes: [
      { ...axis, size: 24, space: 90, values: (_, times) => times.map(clock) },
      { ...axis, size: 58, values: (_, values) => values.map(format) },
    ],
  }, [[], ...lines.map(() => [])], parent);
  new ResizeObserver(() => parent.isConnected && plot.setSize({ width: parent.clientWidth, height: CHART_HEIGHT })).observe(parent);
  return plot;
}

const rateChart = chart($("rate"), count, [
  ["rate", "blue", { fill: () => `${colour("blue")}22` }],
  ["goal", "quiet", { dash: [5, 5], width: 1 }],
], { draw: [drawEvents] });
const latencyChart = chart($("latency"), span, [["median", "teal"], ["p99", "violet", { width: 1.5 }]]);

/** The chart of each scalar that steps fetch, by its name. */
const scalarCharts = new Map();
const significant = (number) => String(Number(number.toPrecision(4)));

function showScalars() {
  const rank = (name) => (name === "loss" ? 0 : /loss/i.test(name) ? 1 : 2);
  const fetched = new Set(points.flatMap((point) => Object.keys(point.scalars)));
  const names = [...fetched].sort((a, b) => rank(a) - rank(b) || byName(a, b)).slice(0, MOST_SCALARS);
  if (JSON.stringify(names) !== JSON.stringify([...scalarCharts.keys()])) {
    scalarCharts.forEach((plot) => plot.destroy());
    scalarCharts.clear();
    const holders = names.map(() => el("div"));
    $("scalars").replaceChildren(...names.map((name, at) => el("figure", el("figcaption", name), holders[at])));
    const line = ["mean", "blue", { spanGaps: true, points: { size: 3 } }];
    names.forEach((name, at) => scalarCharts.set(name, chart(holders[at], significant, [line], { draw: [drawEvents] }, {})));
  }
  const times = points.map((point) => point.time);
  const values = (name) => points.map(({ scalars }) => (Object.hasOwn(scalars, name) ? scalars[name] : null));
  scalarCharts.forEach((plot, name) => plot.setData([times, values(name)]));
}

async function showCharts(workspace) {
  const question = { workspace: workspace?.status.name, range: $("range").value };
  const answer = workspace ? await ask("history", question).catch(() => points) : [];
  if (shown.workspace?.status.name !== question.workspace) return;
  points = answer;
  const column = (name) => points.map((point) => point[name]);
  const goal = workspace && setting("goal", workspace);
  rateChart.setData([column("time"), column("steps_per_minute"), points.map(() => goal)]);
  latencyChart.setData([column("time"), column("p50"), column("p99")]);
  showScalars();
}

function showAll({ workspaces, fresh }, choose) {
  const row = (it) => {
    const [tone, word] = verdict(it, fresh);
    const { name, owner, step, lost_steps: lost } = it.status;
    const numbers = [count(it.steps_per_minute), span(it.p99), count(step), lastSave(it), count(lost)];
    return [link(name, () => choose(name)), el(`span.badge.${tone}`, word), owner, ...numbers];
  };
  const heading = ["Workspace", "", "Owner", "Steps a minute", "p99", "Step", "Last checkpoint", "Lost steps"];
  $("workspaces").replaceChildren(...(workspaces.length > 1 ? rows(heading, workspaces.map(row)) : []));
}

export function showSchedule(overview, workspace, choose) {
  if (workspace && workspace.status.name !== shown?.workspace?.status.name) {
    for (const what of ["goal", "until"]) $(what).value = setting(what, workspace) ?? "";
  }
  shown = { overview, workspace, choose };
  const nothing = ["idle", "No workspace", "there is none yet that you may open"];
  const [tone, word, because] = workspace ? verdict(workspace, overview.fresh) : nothing;
  Object.assign($("verdict"), { className: `badge ${tone}`, textContent: word });
  $("because").textContent = because;
  $("figures").replaceChildren(...(workspace ? figures(workspace) : []));
  showAll(overview, choose);
  return showCharts(workspace);
}

const showAgain = () => shown && showSchedule(shown.overview, shown.workspace, shown.choose);
$("range").onchange = showAgain;
for (const what of ["goal", "until"]) {
  $(what).onchange = () => {
    if (shown?.workspace) localStorage.setItem(`${what}/${shown.workspace.status.name}`, $(what).value);
    showAgain();
  };
}
