// The status page: asks for a survey every second while it is in view, and answers the pointer.

import { Lanes, Latency, Rates } from './charts.js';
import { byId } from './elements.js';
import * as format from './format.js';
import { HeatMap } from './heat_map.js';
import { History, SECONDS_KEPT, SETTLING_MS } from './history.js';
import * as panels from './panels.js';

// Each survey goes back over a few seconds that are known, for the sake of servers that were late.
const OVERLAP_SECONDS = 3;
const TIMEOUT_MS = 30000;
// A shorter drag is a click.
const LEAST_DRAG_PIXELS = 6;

const history = new History();
const heatMap = new HeatMap(byId('heat'));
const charts = { heat: heatMap, lanes: new Lanes(byId('lanes')), rates: new Rates(byId('rates')), latency: new Latency(byId('latency')) };
// `bounds` is the range zoomed in on, and `marked` the one pointed at.
const view = { end: 0, span: 60, mode: 'traffic', bounds: null, marked: null, paused: false };
let surveyedAt = 0;

function drawMap() {
  panels.showLegends(view, heatMap.draw(history, view));
  byId('unzoom').parentElement.hidden = !view.bounds;
}

function draw() {
  if (!history.status) return;
  drawMap();
  for (const chart of [charts.lanes, charts.rates, charts.latency]) chart.draw(history, view);
  panels.showStatus(history);
  panels.showFigures(history, view);
  panels.showRanges(history, changeMap);
  panels.showMoves(history, view);
  panels.showServers(history, view);
}

function changeMap(changes) {
  Object.assign(view, changes);
  if (history.status) drawMap();
}

// Returns how long to wait before the next.
async function survey() {
  const unseen = Math.ceil((Date.now() - surveyedAt) / 1000) + OVERLAP_SECONDS;
  const askedAt = Date.now();
  const response = await fetch(`cluster.json?seconds=${Math.min(unseen, SECONDS_KEPT)}`,
    { signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!response.ok) throw new Error((await response.text()).trim());
  const found = await response.json();
  if (view.paused) return 1000;
  // A server that has come back may have a past to tell of.
  const hasReturned = ({ address, up }) => up && history.byAddress?.get(address)?.up === false;
  surveyedAt = unseen < SECONDS_KEPT && found.status.servers.some(hasReturned) ? 0 : askedAt;
  history.take(found);
  view.end = history.end;
  const drawnAt = Date.now();
  draw();
  // Just as the servers' next second has settled.
  return 1050 - (found.now_ms - SETTLING_MS) % 1000 - (Date.now() - drawnAt);
}

async function watch() {
  for (;;) {
    let pause = 1000;
    try {
      if (!document.hidden && !view.paused) {
        pause = await survey();
        document.body.classList.remove('stale');
      }
    } catch (error) {
      const isSilent = error instanceof TypeError || error instanceof DOMException;
      panels.showVerdict('bad', isSilent ? "This page's server does not answer; any other has the same page" : error.message);
      document.body.classList.add('stale');
      console.warn(error);
    }
    await new Promise((wake) => setTimeout(wake, pause));
  }
}

function offerChoice(id, choose) {
  for (const button of byId(id).children) {
    button.onclick = () => {
      for (const other of byId(id).children) other.ariaPressed = other === button;
      choose(button.value);
      draw();
    };
  }
}

function point(chart, event) {
  const [tip, cursor] = [byId('tip'), byId('cursor')];
  const second = chart?.plot && event.offsetX >= chart.plot.left && history.at(chart.plot.timeAt(event.offsetX));
  tip.hidden = cursor.hidden = !second;
  if (!second) return;
  tip.textContent = [format.clock(second.time), ...chart.describe(second, event.offsetY, history)].join('\n');
  tip.style.left = `${Math.max(0, Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 20))}px`;
  tip.style.top = `${Math.min(event.clientY + 14, innerHeight - tip.offsetHeight - 4)}px`;
  cursor.style.left = `${event.target.offsetLeft + chart.plot.x(second.time + 0.5)}px`;
}

// Dragging down the heat map zooms in on those keys.
function offerZoom(canvas) {
  let startY = null;
  const dragged = ({ offsetY }) => (startY !== null && Math.abs(offsetY - startY) >= LEAST_DRAG_PIXELS
    ? heatMap.spanBetween(startY, offsetY) : null);
  canvas.addEventListener('pointerdown', (event) => {
    if (!heatMap.axis?.rows) return;
    startY = event.offsetY;
    canvas.setPointerCapture(event.pointerId);
  });
  canvas.addEventListener('pointermove', (event) => startY !== null && changeMap({ marked: dragged(event) }));
  canvas.addEventListener('pointerup', (event) => {
    changeMap({ bounds: dragged(event) ?? view.bounds, marked: null });
    startY = null;
  });
  byId('unzoom').onclick = () => changeMap({ bounds: null });
}

for (const [id, chart] of Object.entries(charts)) {
  byId(id).addEventListener('pointermove', (event) => point(chart, event));
  byId(id).addEventListener('pointerleave', (event) => point(null, event));
}
offerZoom(byId('heat'));
offerChoice('spans', (seconds) => (view.span = Number(seconds)));
offerChoice('modes', (mode) => (view.mode = mode));
byId('pause').onclick = () => (byId('pause').ariaPressed = view.paused = !view.paused);
byId('ranges').onpointerleave = () => changeMap({ marked: null });
addEventListener('resize', draw);
watch();
