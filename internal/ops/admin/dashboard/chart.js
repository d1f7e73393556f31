import { createElement, createShape, formatNumber, formatTime } from "./elements.js";

const width = 440, height = 140, left = 52, right = 6, top = 8, bottom = 20;
const minSpanMilliseconds = 60_000, maxGapMilliseconds = 3000;

// Returns the lowest of 2, 4, 6, 8 or 10 times a power of ten that is at least value.
function getAxisLimit(value) {
  const scale = 10 ** Math.floor(Math.log10(value));
  return 2 * scale * Math.ceil(value / scale / 2);
}

// Draws history up to the time now. Each series is [label, field]. With hasGaps, a value of 0 means no data.
export function createChart({ title, series, hasGaps = false }, history, now) {
  const isCurrent = now - history.at(-1)?.unix_ms < maxGapMilliseconds;
  const end = isCurrent ? history.at(-1).unix_ms : now;
  const start = Math.min(history[0]?.unix_ms ?? end, end - minSpanMilliseconds);
  const limit = getAxisLimit(Math.max(1, ...series.flatMap(([, field]) => history.map((point) => point[field]))));
  const getX = (time) => left + ((time - start) / (end - start)) * (width - left - right);
  const getY = (value) => height - bottom - (value / limit) * (height - top - bottom);
  const shapes = [0, limit / 2, limit].flatMap((value) => [
    createShape("line", { x1: left, x2: width - right, y1: getY(value), y2: getY(value) }),
    createShape("text", { x: left - 6, y: getY(value) + 4, "text-anchor": "end" }, [formatNumber(value)]),
  ]);
  for (const [time, anchor] of [[start, "start"], [(start + end) / 2, "middle"], [end, "end"]]) {
    shapes.push(createShape("text", { x: getX(time), y: height - 4, "text-anchor": anchor }, [formatTime(time)]));
  }
  const heading = [createElement("span", {}, [title])];
  series.forEach(([label, field], index) => {
    const hasValue = (point) => point !== undefined && !(hasGaps && point[field] === 0);
    const steps = history.map((point, position) =>
      hasValue(point) ? `${hasValue(history[position - 1]) && point.unix_ms - history[position - 1].unix_ms < maxGapMilliseconds ? "L" : "M"}${getX(point.unix_ms)},${getY(point[field])}h0` : "");
    shapes.push(createShape("path", { class: `series-${index}`, d: steps.join("") }));
    const latest = isCurrent && hasValue(history.at(-1)) ? formatNumber(history.at(-1)[field]) : "–";
    heading.push(createElement("span", { class: `series-${index}` }, [`${label} ${latest}`]));
  });
  const pointWidth = getX(start + 1000) - left;
  for (const point of history) {
    const values = series.map(([label, field]) => `${label} ${hasGaps && point[field] === 0 ? "–" : formatNumber(point[field])}`).join(", ");
    shapes.push(createShape("rect", { x: getX(point.unix_ms) - pointWidth / 2, width: pointWidth, height: height - bottom }, [
      createShape("title", {}, [`${formatTime(point.unix_ms)}: ${values}`]),
    ]));
  }
  return createElement("section", { class: "chart" }, [
    createElement("h2", {}, heading),
    createShape("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": title }, shapes),
  ]);
}
