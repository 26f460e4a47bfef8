import {h, svg} from './dom.js';

export const WINDOW_MILLIS = 60_000;
const WIDTH = 600;
const HEIGHT = 100;
/** Nobody was looking for this long, so the line breaks. */
const GAP_MILLIS = 8_000;

/**
 * The last minute. Each series has a class and a function from a point to its value, which may be undefined.
 * The scale is a round number, and at least `least`.
 */
export function chart(points, series, {least, format, label}) {
  const top = roundUp(Math.max(least, ...series.flatMap(({of}) => points.map(point => of(point) ?? 0))));
  const now = points.at(-1)?.at;
  const x = point => (WIDTH * (1 - (now - point.at) / WINDOW_MILLIS)).toFixed(1);
  const y = value => (HEIGHT * (1 - value / top)).toFixed(1);
  const shapes = series.flatMap(({name, of, filled}) => stretches(points, of)
    .flatMap(stretch => {
      const line = stretch.map(point => `${x(point)},${y(of(point))}`).join(' ');
      const area = `${x(stretch[0])},${HEIGHT} ${line} ${x(stretch.at(-1))},${HEIGHT}`;
      return [filled && svg('polygon', {class: name, points: area}), svg('polyline', {class: name, points: line})];
    }));
  return h('figure',
    h('span.scale', format(top)),
    svg('svg', {viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: 'none', role: 'img', 'aria-label': label},
      [0, HEIGHT / 2, HEIGHT].map(at => svg('line', {x1: 0, x2: WIDTH, y1: at, y2: at})), shapes),
    h('figcaption', h('span', 'a minute ago'), h('span', 'now')));
}

/** The runs of points to join. Zeros are drawn only beside other values, so that a lone partial stands out. */
function stretches(points, of) {
  const all = [];
  points.forEach((point, i) => {
    if (of(point) === undefined || !points.slice(Math.max(0, i - 1), i + 2).some(of)) return;
    const previous = all.at(-1)?.at(-1);
    if (!previous || previous !== points[i - 1] || point.at - previous.at > GAP_MILLIS) all.push([]);
    all.at(-1).push(point);
  });
  return all;
}

function roundUp(value) {
  const decade = 10 ** Math.floor(Math.log10(value));
  return decade * [1, 1.5, 2, 3, 4, 6, 8, 10].find(step => decade * step >= value);
}
