// Cuts the key space into the rows of the heat map.
//
// By data alone, an event of 65,536 seats among two billion keys would be a hundredth of a pixel. By
// traffic alone, every row would be as warm as every other. So half the height is dealt out by
// each: a hot range is tall enough to look into, and still brighter than the rest.

import { byKey, sum } from './history.js';

const ROWS = 90;
// Enough to place ninety cuts.
const MOST_SAMPLES = 20000;
// What has only just become hot is what an onlooker most wants room for.
const NEWEST_SECONDS = 5;

// How many of the sorted keys are at or before this one.
export function rank(keys, key) {
  let [low, high] = [0, keys.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (keys[middle] <= key) low = middle + 1;
    else high = middle;
  }
  return low;
}

export class KeyAxis {
  // `bounds` is {low, high}, both included, or null for all keys.
  constructor(seconds, landmarks, bounds) {
    this.bounds = bounds;
    const samples = [...seconds, ...repeated(seconds)].flatMap((second) => second.samples).filter(({ key }) => this.covers(key));
    const stride = Math.ceil(samples.length / MOST_SAMPLES);
    const points = samples.filter((_, i) => i % stride === 0).map(({ key, weight }) => ({ key, weight }));
    addData(points, landmarks.filter((key) => this.covers(key)));

    // A row begins at each of these keys. One key with much traffic has a tall row to itself.
    this.lows = [];
    this.tops = [];
    const total = sum(points, (point) => point.weight);
    let above = 0;
    for (const { key, weight } of points) {
      const top = Math.floor(ROWS * above / total) / ROWS;
      if (top !== this.tops.at(-1) && key !== this.lows.at(-1) && key !== this.last) {
        this.lows.push(key);
        this.tops.push(top);
      }
      this.last = key;
      above += weight;
    }
    this.tops.push(1);
  }

  get rows() {
    return this.lows.length;
  }

  covers(key) {
    return !this.bounds || (this.bounds.low <= key && key <= this.bounds.high);
  }

  rowOf(key) {
    return Math.max(rank(this.lows, key) - 1, 0);
  }

  // The furthest that any key would move on the other axis, as a share of the height.
  shiftTo(other) {
    const topOf = (axis, key) => axis.tops[axis.rowOf(key)];
    return Math.max(...[...this.lows, ...other.lows].map((key) => Math.abs(topOf(this, key) - topOf(other, key))));
  }

  // In ordinary rows.
  heightOf(row) {
    return (this.tops[row + 1] - this.tops[row]) * ROWS || 1;
  }

  // `share` is of the map's height.
  rowAt(share) {
    return Math.min(Math.max(rank(this.tops, share) - 1, 0), this.rows - 1);
  }

  // The first and last keys that the rows are known to span.
  span(first, last = first) {
    return { low: this.lows[first], high: this.lows[last + 1] ?? this.last };
  }
}

// The newest few seconds, as often as makes them count for half as much as the whole window.
function repeated(seconds) {
  return Array(Math.floor(seconds.length / NEWEST_SECONDS / 2)).fill(seconds.slice(-NEWEST_SECONDS)).flat();
}

// Sorts the points, and doubles their weight. Each landmark's share of what is added is spread over
// the points that follow it, up to the next.
function addData(points, landmarks) {
  const each = (sum(points, (point) => point.weight) || 1) / landmarks.length;
  for (const key of new Set(landmarks)) points.push({ key, weight: 0 });
  points.sort(byKey);
  const stretches = new Map();
  for (const point of points) {
    const stretch = rank(landmarks, point.key);
    if (!stretches.has(stretch)) stretches.set(stretch, []);
    stretches.get(stretch).push(point);
  }
  let before = 0;
  for (const [stretch, members] of stretches) {
    if (stretch === 0) continue;
    for (const point of members) point.weight += each * (stretch - before) / members.length;
    before = stretch;
  }
}
