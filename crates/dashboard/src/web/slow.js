// The slowest steps of the last hour, each with what held it up.

import { $, ask, el, rows } from "./dom.js";
import { count, span } from "./format.js";

function reasons(causes) {
  if (!causes.length) return el("span.quiet", "No machine reported a delay");
  return causes.slice(0, 3).map((cause) => el("div", `${span(cause.seconds)}: ${cause.description}`));
}

export async function showSlowSteps(workspace) {
  const steps = workspace ? await ask("slow-steps", { workspace }).catch(() => null) : [];
  if (!steps) return;
  const cells = (it) => [count(it.step), `${span(it.seconds_ago)} ago`, span(it.seconds), span(it.usual_seconds), reasons(it.causes)];
  $("slowest").replaceChildren(...(steps.length ? rows(["Step", "When", "Took", "Usually", "Why"], steps.map(cells)) : []));
  $("calm").textContent = steps.length ? "" : "None has taken 10 ms.";
}
