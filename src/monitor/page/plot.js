// A canvas with time along it. They all have the same margins, so one second is one column in each.

import { INK, css } from './palette.js';

const LEFT = 132;
const FONT = '11px ui-monospace, Menlo, Consolas, "DejaVu Sans Mono", monospace';
export const LABEL_CHARACTERS = 18;

// The top of a scale. It is kept for as long as it fits `most` fairly well, since every change of
// it redraws the past.
export function steadyScale(present, most) {
  if (most <= present && most > present / 3) return present;
  const step = 10 ** Math.floor(Math.log10(most)) / 5;
  return step * Math.ceil(1.25 * most / step) || 0;
}

export class Plot {
  // Clears the canvas. It shows the `span` seconds up to `end`.
  constructor(canvas, { end, span }, { top = 0, bottom = 0 } = {}) {
    const scale = devicePixelRatio;
    canvas.width = Math.round(canvas.clientWidth * scale);
    canvas.height = Math.round(canvas.clientHeight * scale);
    this.pen = canvas.getContext('2d');
    this.pen.scale(scale, scale);
    Object.assign(this.pen, { font: FONT, textBaseline: 'middle', lineJoin: 'round' });
    Object.assign(this, { end, span, top, left: LEFT, right: canvas.clientWidth, start: end - span + 1 });
    this.height = canvas.clientHeight - top - bottom;
    this.fill(this.left, top, this.right, top + this.height, INK.empty);
  }

  // Where a second begins.
  x(time) {
    return this.left + (time - this.start) * (this.right - this.left) / this.span;
  }

  y(share) {
    return this.top + share * this.height;
  }

  timeAt(x) {
    return this.start + Math.floor((x - this.left) * this.span / (this.right - this.left));
  }

  // On whole pixels, so that no seams show between cells.
  fill(left, top, right, bottom, colour, alpha = 1) {
    const [x, y, x2, y2] = [left, top, right, bottom].map(
      (edge) => Math.round(edge * devicePixelRatio) / devicePixelRatio);
    this.pen.fillStyle = css(colour, alpha);
    this.pen.fillRect(x, y, x2 - x, y2 - y);
  }

  cell(time, fromShare, toShare, colour, alpha = 1) {
    this.fill(this.x(time), this.y(fromShare), this.x(time + 1), this.y(toShare), colour, alpha);
  }

  text(words, x, y, align, colour = INK.dim) {
    Object.assign(this.pen, { fillStyle: css(colour), textAlign: align });
    this.pen.fillText(words, x, y);
  }

  label(words, share, colour) {
    const y = Math.min(Math.max(this.y(share), 6), this.y(1) - 5);
    this.text(words, this.left - 8, y, 'right', colour);
  }

  rule(share) {
    this.fill(this.left, this.y(share), this.right, this.y(share) + 1, INK.line);
  }

  notice(words) {
    this.text(words, (this.left + this.right) / 2, this.y(0.5), 'center');
  }
}
