// Building elements and asking the master. Names come from users, so they only ever become text, never markup.

export const $ = (id) => document.getElementById(id);

/** An element. `kind` is a tag and any classes, as in "span.badge.good". */
export function el(kind, ...contents) {
  const [tag, ...classes] = kind.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  for (const content of contents.flat()) {
    if (content?.constructor === Object) Object.assign(element, content);
    else if (content != null) element.append(content);
  }
  return element;
}

export const link = (text, onclick) => el("button.link", text, { onclick });

export function rows(heading, cells) {
  const row = (tag, contents) => el("tr", contents.map((content) => el(tag, content)));
  return [row("th", heading), ...cells.map((contents) => row("td", contents))];
}

export const colour = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);

/** Shows `describe(x, y)` beside the pointer, where both run from 0 to 1 across the element. */
export function withTip(element, describe) {
  element.onpointerleave = () => ($("tip").hidden = true);
  element.onpointermove = (event) => {
    const [tip, text] = [$("tip"), describe(...pointer(element, event))];
    Object.assign(tip, { textContent: text, hidden: !text });
    tip.style.left = `${Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 20)}px`;
    tip.style.top = `${Math.min(event.clientY + 14, innerHeight - tip.offsetHeight - 8)}px`;
  };
  return element;
}

export function pointer(element, event) {
  const box = element.getBoundingClientRect();
  const within = (share) => Math.min(0.9999, Math.max(0, share));
  return [within((event.clientX - box.left) / box.width), within((event.clientY - box.top) / box.height)];
}

/** A canvas as wide as its parent, which `draw(pen, width)` paints whenever that changes. */
export function picture(height, draw) {
  const canvas = el("canvas");
  Object.assign(canvas.style, { width: "100%", height: `${height}px` });
  new ResizeObserver(() => {
    const [width, scale] = [canvas.clientWidth, devicePixelRatio];
    if (!width) return;
    Object.assign(canvas, { width: width * scale, height: height * scale });
    const pen = canvas.getContext("2d");
    pen.scale(scale, scale);
    Object.assign(pen, { font: `11px ${getComputedStyle(canvas).fontFamily}`, textBaseline: "middle" });
    draw(pen, width);
  }).observe(canvas);
  return canvas;
}

export async function ask(what, parameters = {}, method = "GET") {
  const signal = AbortSignal.timeout(method === "GET" ? 15_000 : 610_000);
  const options = { method, signal, headers: { "X-Stepwise": "1" } };
  const response = await fetch(`api/${what}?${new URLSearchParams(parameters)}`, options);
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}
