// Builds DOM nodes. Strings always become text nodes, so names and keys from the database are never markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const child of children) element.append(child);
  return element;
}

export function createElement(tag, attributes = {}, children = []) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createShape(tag, attributes = {}, children = []) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// Each column is [heading, class name, function from a row to its cell]. rows is null if they are unknown.
export function createTable(columns, rows) {
  if (!rows?.length) return createElement("p", { class: "note" }, [rows ? "None" : "Unknown"]);
  const header = createElement("tr", {}, columns.map(([heading, style]) => createElement("th", { class: style }, [heading])));
  const createRow = (row) =>
    createElement("tr", {}, columns.map(([heading, style, getCell]) => createElement("td", { "data-label": heading, class: style }, [getCell(row)])));
  return createElement("table", {}, [header, ...rows.map(createRow)]);
}

export function formatNumber(value) {
  const rounded = Math.abs(value) < 0.0005 ? 0 : value;
  return rounded.toLocaleString("en-US", { maximumFractionDigits: rounded >= 100 ? 0 : rounded >= 10 ? 1 : rounded >= 0.1 ? 2 : 3 });
}

export function formatDollars(value) {
  return value.toLocaleString("en-US", { style: "currency", currency: "USD" });
}

export function formatBytes(count = 0) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(count, 1)) / 10), units.length - 1);
  return `${formatNumber(count / 1024 ** exponent)} ${units[exponent]}`;
}

export function formatTime(time) {
  return new Date(time).toLocaleTimeString("en-GB");
}
