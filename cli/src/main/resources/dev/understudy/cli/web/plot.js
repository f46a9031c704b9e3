// Draws values over time. A plot ends now, and has a span that grows with its samples.
// Its scale starts at 0.

export const SPAN_MS = 3_600_000;
const SPANS_MS = [300_000, 900_000];
const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [640, 150, 70, 8, 130];

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  made.append(...children);
  return made;
}

function roundAbove(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 5, 10].find((step) => step * power >= value);
}

/** Each line gives a sample's value, or null where it is unknown, which leaves a gap. */
export function plot(title, samples, lines) {
  const span = SPANS_MS.find((each) => each >= samples.at(-1).millis - samples[0].millis) ?? SPAN_MS;
  const top = roundAbove(Math.max(1, ...lines.flatMap((line) => samples.map(line))));
  const x = (millis) => WIDTH - 2 - ((samples.at(-1).millis - millis) / span) * (WIDTH - 2 - LEFT);
  const y = (value) => BOTTOM - (value / top) * (BOTTOM - TOP);
  const scale = [0, top / 2, top].flatMap((value) => [
    shape("line", { x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) }),
    shape("text", { x: LEFT - 6, y: y(value) + 4 }, value.toLocaleString("en-US")),
  ]);
  const paths = lines.map((line, number) => {
    const steps = samples.map((sample, at) => {
      if (line(sample) === null) return "";
      const goesOn = at > 0 && line(samples[at - 1]) !== null;
      return `${goesOn ? "L" : "M"}${x(sample.millis).toFixed(1)},${y(line(sample)).toFixed(1)}h0`;
    });
    return shape("path", { class: `series-${number}`, d: steps.join("") });
  });
  return shape(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title },
    ...scale,
    shape("text", { x: LEFT, y: HEIGHT - 4, class: "start" }, `${span / 60_000} minutes ago`),
    shape("text", { x: WIDTH, y: HEIGHT - 4 }, "now"),
    ...paths,
  );
}
