// The three charts under the heat map. Each draws itself, and can say what is at a place in it.

import * as format from './format.js';
import { GAMMA } from './heat_map.js';
import { INK, KINDS, REASONS, WAYS, css, heat } from './palette.js';
import { LABEL_CHARACTERS, Plot, steadyScale } from './plot.js';

const greatest = (values, least) => values.reduce((a, b) => Math.max(a, b), least);

const LANE_PIXELS = 15;
// With more servers, only this many have lanes of full height, and the rest share so many pixels.
const MOST_NAMED_LANES = 12;
const UNNAMED_PIXELS = 64;
// Short of the heat map's brightest, so that arrows stand out.
const BRIGHTEST_LANE = 0.58;

// A lane for each server, and an arrow from lane to lane for each move.
export class Lanes {
  constructor(canvas) {
    this.canvas = canvas;
  }

  draw(history, view) {
    const seconds = history.last(view.span);
    const peaks = history.servers.map(({ address }) => greatest(seconds.map((second) => second.servers.get(address)?.rate ?? 0), 0));
    const { lanes, pixels } = layOut(history.servers, peaks);
    this.lanes = lanes;
    this.canvas.style.height = `${pixels}px`;
    const plot = (this.plot = new Plot(this.canvas, view));
    const most = (this.most = steadyScale(this.most, greatest(peaks, 1)));
    for (const { server, top, bottom, isNamed } of lanes) {
      const middle = (top + bottom) / 2;
      let shouldKnow = !server.up;
      for (const { time, servers } of seconds) {
        const rate = servers.get(server.address)?.rate;
        shouldKnow ||= rate !== undefined;
        if (rate > 0) plot.cell(time, top, bottom - (isNamed ? 1 / pixels : 0), heat(BRIGHTEST_LANE * (rate / most) ** GAMMA));
        if (rate === undefined && shouldKnow) plot.fill(plot.x(time), plot.y(middle) - 1, plot.x(time + 0.6), plot.y(middle) + 1, INK.bad);
      }
      if (isNamed) plot.label(format.squeeze(server.name, LABEL_CHARACTERS), middle, server.up ? INK.dim : INK.bad);
    }
    for (const { time, moves } of seconds) {
      moves.forEach((move, i) => {
        const [from, to] = [move.from, move.to].map((address) => lanes[history.server(address).index]);
        if (!from || !to) return;
        const [fromY, toY] = [from, to].map((lane) => plot.y((lane.top + lane.bottom) / 2));
        arrow(plot.pen, plot.x(time + (i + 0.5) / moves.length), fromY, toY, REASONS[move.reason].colour);
      });
    }
  }

  describe(second, y, history) {
    const server = this.lanes.find((lane) => y < this.plot.y(lane.bottom))?.server;
    if (!server) return [];
    const own = second.servers.get(server.address);
    const moves = second.moves.filter((move) => move.from === server.address || move.to === server.address);
    return [
      `${server.name} (${server.address})`,
      own ? `${format.count(own.rate)} operations, ${format.percent(own.busy)} busy` : 'has no record of this second',
      ...moves.slice(0, 6).map((move) => `${format.range(move.low, move.high)}: ${history.server(move.from).name} → ` +
        `${history.server(move.to).name}, ${REASONS[move.reason].words}`),
    ];
  }
}

// Names go first to servers that are down, and then to the busiest. Edges are shares of the height.
function layOut(servers, peaks) {
  const named = new Set([...servers].sort((a, b) => a.up - b.up || peaks[b.index] - peaks[a.index]).slice(0, MOST_NAMED_LANES));
  const thin = Math.min(UNNAMED_PIXELS / (servers.length - named.size), LANE_PIXELS / 3);
  const pixels = Math.max(Math.round(LANE_PIXELS * named.size + thin * (servers.length - named.size)), LANE_PIXELS);
  let bottom = 0;
  const lanes = servers.map((server) => {
    const [top, isNamed] = [bottom, named.has(server)];
    bottom += (isNamed ? LANE_PIXELS : thin) / pixels;
    return { server, top, bottom, isNamed };
  });
  return { lanes, pixels };
}

function arrow(pen, x, from, to, colour) {
  const back = 4 * Math.sign(from - to);
  const path = new Path2D(`M${x} ${from}V${to}m-2.5 ${back}l2.5 ${-back}l2.5 ${back}`);
  path.moveTo(x + 1, from);
  path.arc(x, from, 1, 0, 2 * Math.PI);
  for (const [ink, lineWidth] of [[css(INK.empty, 0.5), 3], [css(colour), 1.2]]) {
    Object.assign(pen, { strokeStyle: ink, lineWidth });
    pen.stroke(path);
  }
}

// Operations a second, stacked by way. A red dash marks a second that lacks some server's part.
export class Rates {
  constructor(canvas) {
    this.canvas = canvas;
  }

  draw(history, view) {
    const plot = (this.plot = new Plot(this.canvas, view));
    const seconds = history.last(view.span);
    const ceiling = (this.ceiling = steadyScale(this.ceiling, greatest(seconds.map((second) => second.rate), 10)));
    for (const share of [0, 0.5, 1]) plot.label(format.count(ceiling * (1 - share)), share);
    plot.rule(0.5);
    for (const second of seconds) {
      const { time, ways } = second;
      if (history.missingFrom(second).length > 0) plot.fill(plot.x(time), 0, plot.x(time + 0.6), 2, INK.bad);
      let bottom = 1;
      ways.forEach((rate, way) => {
        plot.cell(time, bottom - rate / ceiling, bottom, WAYS[way].colour, 0.75);
        bottom -= rate / ceiling;
      });
    }
  }

  describe(second, y, history) {
    const lines = WAYS.map((way, i) => `${way.name} ${format.count(second.ways[i]).padStart(6)}`);
    const missing = history.missingFrom(second).length;
    return missing > 0 ? [...lines, `without ${missing} of ${history.servers.length} servers, which have no record`] : lines;
  }
}

// On a scale of decades, with a red column wherever calls failed, and the times beneath.
export class Latency {
  constructor(canvas) {
    this.canvas = canvas;
  }

  draw(history, view) {
    const plot = (this.plot = new Plot(this.canvas, view, { bottom: 20 }));
    const seconds = history.last(view.span);
    const decades = seconds.flatMap((second) => KINDS.map(({ name }) => second[name]))
      .filter((calls) => calls.count > 0).map((calls) => Math.log10(calls.p99_ms));
    const [low, high] = [Math.floor(Math.min(0, ...decades)), Math.ceil(Math.max(1, ...decades))];
    const shareOf = (ms) => (high - Math.log10(ms)) / (high - low);
    for (let decade = low; decade <= high; decade++) {
      plot.label(format.milliseconds(10 ** decade), shareOf(10 ** decade));
      plot.rule(shareOf(10 ** decade));
    }
    for (const { time, failed } of seconds) if (failed > 0) plot.cell(time, 0, 1, INK.bad, 0.35);
    for (const { name, colour } of KINDS) {
      const line = new Path2D();
      for (const { time, [name]: calls } of seconds) {
        if (calls.count === 0) continue;
        const point = [plot.x(time + 0.5), plot.y(shareOf(calls.p99_ms))];
        if (time === plot.start || !history.at(time - 1)?.[name].count) line.moveTo(...point);
        line.lineTo(...point);
      }
      Object.assign(plot.pen, { strokeStyle: css(colour), lineWidth: 1.5, lineCap: 'round' });
      plot.pen.stroke(line);
    }
    const step = view.span / (plot.right > 800 ? 6 : 3);
    for (let time = step * Math.ceil(plot.start / step); plot.x(time) < plot.right - 28; time += step) {
      plot.fill(plot.x(time), plot.y(1), plot.x(time) + 1, plot.y(1) + 4, INK.dim);
      plot.text(format.clock(time), plot.x(time), plot.y(1) + 13, 'center');
    }
  }

  describe(second) {
    const lines = ['lookup', 'scan', 'write', 'commit'].filter((name) => second[name].count > 0).map((name) => {
      const [p50, p99] = [second[name].p50_ms, second[name].p99_ms].map((ms) => format.milliseconds(ms).padStart(8));
      return `${name.padEnd(6)} ${format.count(second[name].count).padStart(5)}  p50${p50}  p99${p99}`;
    });
    return second.failed > 0 ? [...lines, `${format.count(second.failed)} calls failed`] : lines;
  }
}
