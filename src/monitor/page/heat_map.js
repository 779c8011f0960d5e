// The key space down the page, time across it, and traffic as colour.

import * as format from './format.js';
import { KeyAxis } from './key_axis.js';
import { INK, REASONS, WAYS, css, heat, isWrite, mix } from './palette.js';
import { LABEL_CHARACTERS, Plot, steadyScale } from './plot.js';

// New rows redraw the past, so they are taken only if some key would move by this share of the height.
const LEAST_SHIFT = 0.15;
const LABEL_SPACING = 28;
// The brightest cells are these, so that one freak does not dim the rest.
const BRIGHTEST_SHARE = 0.005;
// Below one, so that a tenth of the traffic is still plain to see.
export const GAMMA = 0.6;

export class HeatMap {
  #canvas;
  #cutFor;
  #cutAt;
  #brightest;
  #columns = new WeakMap();

  constructor(canvas) {
    this.#canvas = canvas;
  }

  // Returns the operations a second in the brightest row.
  draw(history, view) {
    const seconds = history.last(view.span);
    const plot = (this.plot = new Plot(this.#canvas, view));
    this.#cut(history, seconds, view);
    this.#label(plot);
    const value = (cell) => (view.mode === 'writes' ? cell.writes : cell.rate) / cell.height;
    const values = seconds.flatMap((second) => this.#column(second).map(value)).filter(Boolean);
    if (values.length === 0) plot.notice('Nothing has been asked of these keys lately.');
    const most = values.sort((a, b) => b - a)[Math.floor(values.length * BRIGHTEST_SHARE)] ?? 0;
    const brightest = (this.#brightest = steadyScale(this.#brightest, most));

    const { tops } = this.axis;
    for (const second of seconds) {
      this.#column(second).forEach((cell, row) => {
        const level = Math.min(value(cell) / brightest, 1) ** GAMMA;
        if (level > 0) plot.cell(second.time, tops[row], tops[row + 1], colourOf(cell, level, view.mode, history));
      });
    }
    for (const { time, moves } of seconds) moves.forEach((move) => this.#mark(plot, time, move));
    if (view.marked) this.#outline(plot, view.marked);
    return brightest;
  }

  // The keys between two heights on the canvas.
  spanBetween(y, otherY) {
    const rows = [y, otherY].map((each) => this.axis.rowAt(each / this.plot.height));
    return this.axis.span(Math.min(...rows), Math.max(...rows));
  }

  describe(second, y, history) {
    const row = this.axis.rowAt(y / this.plot.height);
    const cell = this.#column(second)[row];
    if (!cell) return [];
    const { low, high } = this.axis.span(row);
    const shares = (entries) => entries.filter(([, rate]) => rate > 0).sort((a, b) => b[1] - a[1])
      .slice(0, 3).map(([name, rate]) => `${name} ${format.percent(rate / cell.rate)}`).join(', ');
    return [
      `from ${format.exactKey(low)}`,
      `to   ${format.exactKey(high)}`,
      `about ${format.count(cell.rate)} operations, ${format.percent(cell.writes / cell.rate)} writes`,
      shares(WAYS.map((way, i) => [way.name, cell.ways[i]])),
      `at ${shares([...cell.homes].map(([home, rate]) => [history.server(home).name, rate]))}`,
    ];
  }

  #cut(history, seconds, view) {
    const occasion = JSON.stringify([view.span, view.bounds]);
    const isSameView = occasion === this.#cutFor && this.axis.rows > 1;
    if (isSameView && view.end === this.#cutAt) return;
    this.#cutAt = view.end;
    const fresh = new KeyAxis(seconds, history.landmarks, view.bounds);
    if (isSameView && this.axis.shiftTo(fresh) < LEAST_SHIFT) return;
    this.#cutFor = occasion;
    this.axis = fresh;
    this.#columns = new WeakMap();
  }

  // Has a hole for each row with no traffic.
  #column(second) {
    if (this.#columns.has(second)) return this.#columns.get(second);
    const { axis } = this;
    const cells = [];
    for (const { key, part, way, home, weight } of second.samples) {
      if (!axis.covers(key)) continue;
      const row = axis.rowOf(key);
      const cell = (cells[row] ??= {
        rate: 0, writes: 0, ways: WAYS.map(() => 0), homes: new Map(), height: axis.heightOf(row),
      });
      cell.rate += weight;
      cell.writes += isWrite(part) ? weight : 0;
      cell.ways[way] += weight;
      cell.homes.set(home, (cell.homes.get(home) ?? 0) + weight);
    }
    this.#columns.set(second, cells);
    return cells;
  }

  #label(plot) {
    let free = 0;
    format.labels(this.axis.lows, LABEL_CHARACTERS).forEach((label, row) => {
      const top = this.axis.tops[row];
      if (plot.y(top) < free || plot.y(top) > plot.height - 6) return;
      free = plot.y(top) + LABEL_SPACING;
      plot.label(label, top);
      plot.fill(plot.left - 4, plot.y(top), plot.left, plot.y(top) + 1, INK.dim);
    });
  }

  #edges(plot, { low, high }) {
    const last = high === '' ? this.axis.rows - 1 : this.axis.rowOf(high);
    return [this.axis.tops[this.axis.rowOf(low)], this.axis.tops[last + 1]].map((share) => plot.y(share));
  }

  // A bracket around the keys that moved.
  #mark(plot, time, move) {
    const { bounds, rows } = this.axis;
    if (rows === 0 || (bounds && (move.low > bounds.high || (move.high && move.high <= bounds.low)))) return;
    const [top, bottom] = this.#edges(plot, move);
    const x = Math.round(plot.x(time + 0.5));
    const bracket = new Path2D(`M${x + 3} ${top + 1}H${x}V${bottom - 1}h3`);
    for (const [colour, lineWidth] of [[INK.empty, 3.5], [REASONS[move.reason].colour, 1.5]]) {
      Object.assign(plot.pen, { strokeStyle: css(colour, 0.9), lineWidth });
      plot.pen.stroke(bracket);
    }
  }

  #outline(plot, span) {
    const [top, bottom] = this.#edges(plot, span);
    Object.assign(plot.pen, { strokeStyle: 'white', lineWidth: 1 });
    plot.pen.strokeRect(plot.left + 0.5, Math.round(top) + 0.5, plot.right - plot.left - 1, Math.round(bottom - top));
  }
}

function colourOf(cell, level, mode, history) {
  if (mode !== 'way' && mode !== 'home') return heat(level);
  const [busiest] = [...cell.homes].reduce((best, home) => (home[1] > best[1] ? home : best));
  const hue = mode === 'way' ? mix(WAYS.map((way) => way.colour), cell.ways) : history.server(busiest).colour;
  const strength = 0.12 + 0.88 * level;
  return mix([INK.empty, hue], [1 - strength, strength]);
}
