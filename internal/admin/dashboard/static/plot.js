import { createElement, createSVGElement } from "./elements.js";

const width = 440, height = 150, left = 66, top = 8, bottom = 20;

// roundUpScale returns the next of 1, 2 and 5 times a power of ten.
function roundUpScale(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 5, 10].find((step) => step * magnitude >= value);
}

// createPlot draws the fields of samples that series names, as [field, label] pairs. A null value leaves a gap.
export function createPlot(title, samples, series, formatValue, isStale) {
  const highest = Math.max(0, ...samples.flatMap((sample) => series.map(([field]) => sample[field] ?? 0)));
  const scale = highest > 0 ? roundUpScale(highest) : 2;
  const endTime = samples.at(-1)?.time ?? 0;
  const span = Math.max(60_000, endTime - (samples[0]?.time ?? 0));
  const getX = (time) => width - ((endTime - time) / span) * (width - left);
  const getY = (value) => top + (1 - value / scale) * (height - top - bottom);

  const axes = [0, scale / 2, scale].flatMap((value) => [
    createSVGElement("line", { x1: left, x2: width, y1: getY(value), y2: getY(value) }),
    createSVGElement("text", { x: left - 6, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value)),
  ]);
  const lines = series.map(([field], seriesIndex) => {
    const commands = samples.map((sample, index) =>
      sample[field] === null ? "" : `${samples[index - 1]?.[field] == null ? "M" : "L"}${getX(sample.time)},${getY(sample[field])}`);
    return createSVGElement("path", { class: `series-${seriesIndex}`, d: commands.join("") });
  });
  const legend = series.map(([field, label], seriesIndex) => {
    const latest = isStale ? null : samples.at(-1)?.[field];
    return createElement("span", { class: `series-${seriesIndex}` }, `${label} ${latest == null ? "–" : formatValue(latest)}`);
  });
  return createElement("div", { class: "panel" },
    createElement("h2", {}, title, createElement("span", { class: "legend" }, ...legend)),
    createSVGElement("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": title }, ...axes, ...lines,
      createSVGElement("text", { x: left, y: height - 4 }, `${Math.round(span / 1000)} s ${isStale ? "earlier" : "ago"}`),
      createSVGElement("text", { x: width, y: height - 4, "text-anchor": "end" }, isStale ? "last sample" : "now")));
}
