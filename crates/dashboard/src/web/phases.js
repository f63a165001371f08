// Where does the time go? Each phase's spread over the machines, what they do meanwhile, and who is last.

import { el, rows } from "./dom.js";
import { bytes, count, percent, plural, span, sum } from "./format.js";

const KINDS = { computing: "computing", sending: "sending", disk: "on disk", waiting: "waiting" };
const CORES = { programs: "in programs", kernel: "in the kernel", disk: "on disk", stolen: "stolen", idle: "idle" };

const ms = (time) => (time < 0 ? "−" : "") + span(Math.abs(time) / 1e3);

function phaseTable({ phases, zero, steps, step_ms, by_process }) {
  const last = (it) => el("div", `${it.machine} in ${plural(it.steps, "step")}, by ${ms(it.behind_ms)}: ${it.why}`);
  const cells = (it) => [
    [it.name, el("span.quiet", it.of_step_before ? " (step before)" : "")],
    count(it.machines),
    ...[it.half_ms, it.p90_ms, it.last_ms].map(ms),
    it.last_machines.slice(0, 2).map(last),
  ];
  const heading = ["Phase", by_process ? "Processes" : "Machines", "Half", "90%", "Last", "Who was last, and why"];
  const note = ` · after ${zero}, over ${plural(steps, "step")} of ${ms(step_ms)}`;
  return el("div", el("h3", "Phases", el("span.quiet", note)), el("table.list.phases", rows(heading, phases.map(cells))));
}

function groupTable({ name, machines, shares, cores }, units) {
  const cells = ([kind, words]) => {
    const own = shares.filter((it) => it.kind === kind);
    const parts = own.filter((it) => it.share >= 0.01).map((it) => el("div", `${percent(it.share)} ${it.what}`));
    return [words, percent(sum(own.map((it) => it.share))), parts];
  };
  const hosts = cores && Object.entries(CORES).map(([kind, words]) => `${percent(cores[kind])} ${words}`).join(", ");
  return el(
    "div",
    el("h3", `${units} ${name}`, el("span.quiet", ` · ${count(machines)}, up to the 90%`)),
    el("table.list.time", rows(["", "Share", "What"], Object.entries(KINDS).map(cells))),
    hosts && el("p.quiet", `Their hosts' cores: ${hosts}`),
  );
}

function requestTable({ requests, transfers, busiest_sender }) {
  const spreads = [
    ["From a step's arrival to its commit", requests.latency],
    ["Between commits", requests.commit_gaps],
    ["A transfer that a machine waited for", transfers],
  ];
  const cells = spreads.filter(([, it]) => it).map(([name, it]) => [name, ms(it.typical_ms), ms(it.p99_ms), count(it.count)]);
  const busiest = busiest_sender && el("p.quiet", `${busiest_sender[0]} sends most: ${bytes(busiest_sender[1])} a step`);
  return el("div", el("table.list", rows(["", "Typical", "Slowest 1%", "Of"], cells)), busiest);
}

export function breakdown(table) {
  if (!table) return [];
  const groups = table.time.map((group) => groupTable(group, table.by_process ? "Processes" : "Machines"));
  return [phaseTable(table), el("div.halves", groups), requestTable(table)];
}
