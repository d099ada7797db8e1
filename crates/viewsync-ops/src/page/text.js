// Elements, and numbers in words.

export const byId = (id) => document.getElementById(id);
export const spaced = (word) => word.replaceAll("_", " ");
export const count = (n, noun) => `${amount(n)} ${noun}${n === 1 ? "" : "s"}`;

// Text only ever goes in as text nodes, so nothing that a server says can become markup.
export function el(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children.flat(2).filter((child) => child || child === 0));
  return node;
}
export const cell = (className, ...children) => el("td", { className }, ...children);
export const quiet = (...children) => el("span", { className: "quiet" }, ...children);
export const badge = (word) => el("span", { className: `badge ${word}` }, spaced(word));

export const headingRow = (headings) => el("tr", {}, headings.map(([text, className = ""]) => el("th", { className }, text)));
export const table = (id, headings, rows) => el("table", { id }, el("thead", {}, headingRow(headings)), el("tbody", {}, rows));

export function duration(ms) {
  if (ms < 1000) return `${ms < 10 ? +ms.toFixed(1) : Math.round(ms)} ms`;
  if (ms < 90e3) return `${(ms / 1000).toFixed(ms < 10e3 ? 1 : 0)} s`;
  if (ms >= 172800e3) return `${Math.floor(ms / 86400e3)} days`;
  return ms < 5400e3 ? `${Math.round(ms / 60e3)} min` : `${Math.round(ms / 3600e3)} h`;
}

export function size(bytes) {
  if (bytes < 2 ** 20) return `${Math.ceil(bytes / 1024)} KiB`;
  return bytes < 2 ** 30 ? `${(bytes / 2 ** 20).toFixed(1)} MiB` : `${(bytes / 2 ** 30).toFixed(1)} GiB`;
}

export const amount = (n) => n.toLocaleString("en", { maximumFractionDigits: n < 10 ? 1 : 0 });
export const sum = (numbers) => numbers.reduce((total, n) => total + (n ?? 0), 0);

export function few(items, limit) {
  const shown = items.slice(0, limit).flatMap((item, index) => (index ? [", ", item] : [item]));
  return items.length > limit ? [...shown, ` and ${items.length - limit} more`] : shown;
}
