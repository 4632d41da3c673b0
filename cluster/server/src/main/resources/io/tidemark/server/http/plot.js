// Plots the last day: a bar for each period's worst staleness, over a strip of incidents.

import {add, seconds, STALE_SECONDS} from './graph.js';

export const PERIOD_SECONDS = 300;
const DAY_SECONDS = 86400;
const TICK_SECONDS = 3 * 3600;
const LEFT = 50;
const WIDTH = 1150;
const TOP = 10;
const BASE = 120;
// The scale is logarithmic, so that an outage does not flatten all else.
const LEAST_SECONDS = 0.01;
const MOST_SECONDS = 600;
const LEVELS = [[0.1, '0.1 s'], [STALE_SECONDS, `${STALE_SECONDS} s`], [60, '1 min'], [MOST_SECONDS, '10 min']];

const timeOfDay = time => `${new Date(time * 1000).toISOString().slice(11, 16)} UTC`;

function heightOf(staleness) {
  const share = Math.log(Math.max(staleness, LEAST_SECONDS) / LEAST_SECONDS) / Math.log(MOST_SECONDS / LEAST_SECONDS);
  return BASE - Math.max(1, Math.min(1, share) * (BASE - TOP));
}

/** All times are in seconds since 1970. A period without a bar had no leader to measure it. */
export function drawDay(svg, now, periods, incidents) {
  const place = time => LEFT + WIDTH * Math.max(0, 1 - (now - time) / DAY_SECONDS);
  svg.replaceChildren();
  svg.setAttribute('viewBox', `0 0 ${LEFT + WIDTH + 40} ${BASE + 32}`);
  for (const [staleness, label] of LEVELS) {
    const y = heightOf(staleness);
    add(svg, 'line', {x1: LEFT, x2: LEFT + WIDTH, y1: y, y2: y, class: 'level'});
    add(svg, 'text', {x: LEFT - 6, y: y + 4, 'text-anchor': 'end', class: 'note'}, label);
  }
  for (let time = now - now % TICK_SECONDS; time > now - DAY_SECONDS; time -= TICK_SECONDS) {
    add(svg, 'text', {x: place(time), y: BASE + 28, 'text-anchor': 'middle', class: 'note'}, timeOfDay(time));
  }
  for (const {time, staleness} of periods) {
    const x = place(time);
    const bar = add(svg, 'line', {x1: x, x2: x, y1: BASE, y2: heightOf(staleness), class: staleness > STALE_SECONDS ? 'bar stale' : 'bar'});
    add(bar, 'title', {}, `${timeOfDay(time)}: ${seconds(staleness)}`);
  }
  for (const {started, ended, kind, subject, cause} of incidents) {
    const mark = add(svg, 'line', {x1: place(started), x2: place(ended ?? now), y1: BASE + 8, y2: BASE + 8, class: 'incident'});
    add(mark, 'title', {}, `${timeOfDay(started)}, ${kind}, ${subject}: ${cause}`);
  }
}
