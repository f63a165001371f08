// Numbers and names, for people.

export const count = (number) => Math.round(number).toLocaleString("en-US");
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const percent = (share) => `${(100 * share).toFixed(share < 0.1 ? 1 : 0)}%`;
export const byName = new Intl.Collator("en", { numeric: true }).compare;
export const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);
export const most = (numbers) => numbers.reduce((best, number) => Math.max(best, number), 0);

const rounded = (number) => Number(number.toPrecision(number < 100 ? 2 : 3));

export function bytes(number) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, number)) / 10));
  return `${rounded(number / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export function span(seconds) {
  if (seconds == null) return "–";
  if (seconds === 0) return "0";
  if (seconds < 1e-3) return `${rounded(seconds * 1e6)} µs`;
  if (seconds < 1) return `${rounded(seconds * 1e3)} ms`;
  if (seconds < 120) return `${rounded(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${rounded(seconds / 3600)} h`;
}

export const nanos = (number) => span(number / 1e9);

/** The first few of a list, and how many more there are. */
export function some(names, shown = 3) {
  const rest = names.length > shown ? ` and ${count(names.length - shown)} more` : "";
  return names.slice(0, shown).join(", ") + rest;
}
