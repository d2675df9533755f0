// Plots a database's samples and events as SVG. Each chart has its own scale, and all share the time axis.

const WIDTH = 600;
const HEIGHT = 100;
const HOUR_US = 3_600_000_000;
const MIN_SPAN_US = 300_000_000;
const SIZES = ["small", "medium", "large"];
export const CAUSES = ["cpu", "queue", "locks", "pages", "log"];

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

export const formatTime = (timeUs) => new Date(timeUs / 1000).toLocaleTimeString();

/** Returns the axis from the first sample or event of the last hour until `endUs`. */
export function createTimeAxis(samples, events, endUs) {
  const times = [...samples, ...events].map(({ time_us }) => time_us).filter((time) => time >= endUs - HOUR_US);
  const startUs = Math.min(endUs - MIN_SPAN_US, ...times);
  return { startUs, endUs, getX: (timeUs) => (WIDTH * (Math.max(timeUs, startUs) - startUs)) / (endUs - startUs) };
}

/** `listParts` returns a sample's stacked `[className, value]` pairs, and `describe` its tooltip. */
export function createChart({ label, axis, samples, events, listParts, describe, minScale = 0 }) {
  const sum = (sample) => listParts(sample).reduce((total, [, value]) => total + value, 0);
  const scale = Math.max(minScale, ...samples.map(sum));
  const bars = samples.map((sample) => {
    const x = axis.getX(sample.time_us);
    const width = Math.max(1, axis.getX(sample.time_us + 1000 * sample.duration_ms) - x);
    let y = HEIGHT;
    const parts = listParts(sample).filter(([, value]) => value > 0).map(([className, value]) => {
      const height = (HEIGHT * value) / scale;
      return createShape("rect", { class: className, x, y: (y -= height), width, height });
    });
    const title = createShape("title", {}, `${formatTime(sample.time_us)}: ${describe(sample)}`);
    return createShape("g", {}, title, createShape("rect", { class: "hover", x, width, height: HEIGHT }), ...parts);
  });
  const markers = events.filter(({ time_us }) => time_us >= axis.startUs).map(({ time_us, kind, reason }) => {
    const x = axis.getX(time_us);
    const title = createShape("title", {}, `${formatTime(time_us)}: ${kind}, ${reason}`);
    return createShape("line", { class: `marker ${kind}`, x1: x, x2: x, y1: 0, y2: HEIGHT }, title);
  });
  const attributes = { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: "none", role: "img", "aria-label": label };
  return { scale, element: createShape("svg", attributes, ...bars, ...markers) };
}

export const getSizeRank = (size) => SIZES.indexOf(size) + 1;
