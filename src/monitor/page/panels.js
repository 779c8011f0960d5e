// All that is text: the verdict, the figures, the hottest ranges, the moves and the servers.

import { byId, make, painted, row, sparkline, swatch } from './elements.js';
import * as format from './format.js';
import { byKey, sum } from './history.js';
import { HEAT, INK, KINDS, REASONS, WAYS, css, isWrite } from './palette.js';

// Over more seconds, a range that has moved would be torn between its homes.
const RECENT_SECONDS = 2;
const MOST_RANGES = 7;
const MOST_MOVES = 50;
// Beyond this many, servers get small tiles, and those in trouble come first.
const FEW_SERVERS = 24;

export function showVerdict(state, words) {
  Object.assign(byId('verdict'), { className: state, textContent: words });
  document.title = `${words} · roamtree`;
}

export function showStatus({ status, servers }) {
  const down = servers.filter((server) => !server.up).length;
  const leaderless = status.groups.filter((group) => !group.leader).length;
  const ofGroups = (number) => `${number} of ${status.groups.length} groups`;
  const [state, words] =
    status.groups.length === 0 ? ['warn', 'In no cluster yet']
    : leaderless > 0 ? ['bad', `No leader in ${ofGroups(leaderless)}`]
    : !status.serving ? ['bad', 'Not serving all keys']
    : status.under_replicated.length > 0 ? ['warn', `Serving; ${ofGroups(status.under_replicated.length)} under-replicated`]
    : ['good', status.healthy ? 'Healthy' : 'Healthy; moving replicas'];
  showVerdict(state, words);
  byId('facts').textContent = [
    `${format.count(status.keys)} keys`,
    down > 0 ? `${servers.length - down} of ${servers.length} servers up` : `${servers.length} servers`,
    `${status.groups.length} groups`,
    `${format.count(sum(status.groups, (group) => group.branches))} branches`,
    `cluster ${status.cluster_id}`,
  ].join(' · ');
  const notes = [...status.outages.map((outage) => outage.message), ...status.notes];
  byId('notes').replaceChildren(...notes.map((note) => make('li', note)));
}

export function showFigures(history, view) {
  const figure = (id, name, value, remark, state = '') =>
    Object.assign(make('div', make('dt', name), make('dd', value, make('small', remark))), { id, className: state });
  const now = history.at(view.end);
  const seconds = history.last(view.span);
  const lately = `in ${view.span / 60} min`;
  const failed = sum(seconds, (second) => second.failed);
  const moves = sum(seconds, (second) => second.move_count);
  const hot = seconds.flatMap((second) => second.moves).filter((move) => move.reason === 'hot').length;
  const [busiest, load] = [...(now?.servers ?? [])].sort((a, b) => b[1].busy - a[1].busy)[0] ?? [];
  const ways = WAYS.map((way, i) => [way.name, now?.ways[i] / now?.rate]).sort((a, b) => b[1] - a[1])
    .filter(([, share]) => share >= 0.005).slice(0, 2).map(([name, share]) => `${format.percent(share)} ${name}`);
  byId('figures').replaceChildren(
    figure('rate', 'Operations a second', format.count(now?.rate ?? 0), ways.join(', ') || 'idle'),
    ...KINDS.map(({ name }) => (now?.[name].count
      ? figure(name, `p99 of ${name}s`, format.milliseconds(now[name].p99_ms), `median ${format.milliseconds(now[name].p50_ms)}`)
      : figure(name, `p99 of ${name}s`, '–', 'none reported'))),
    figure('failed', 'Failed calls', format.count(failed), lately, failed > 0 ? 'bad' : ''),
    figure('moved', 'Branches moved', format.count(moves), hot > 0 ? `${lately}, ${hot} for heat` : lately),
    figure('busiest', 'Busiest server', format.percent(load?.busy ?? 0), busiest ? history.server(busiest).name : '–',
      load?.busy > 0.9 ? 'warn' : ''));
}

export function showLegends(view, brightest) {
  const entry = (colour, words) => make('span', swatch(colour), words);
  const ways = () => WAYS.map((way) => entry(way.colour, way.name));
  const ramp = painted(make('i.swatch.ramp'), `linear-gradient(to right, ${HEAT.map((stop) => css(stop))})`);
  const legends = { way: ways(), home: ['coloured as the servers are, below'] };
  byId('heat-legend').replaceChildren(
    ...(legends[view.mode] ?? [make('span', '0', ramp, `${format.count(brightest)}/s in a row`)]));
  byId('lanes-legend').replaceChildren(...Object.values(REASONS).map((why) => entry(why.colour, why.words)),
    entry(INK.bad, 'no record'));
  byId('rates-legend').replaceChildren(...ways());
  byId('latency-legend').replaceChildren(...KINDS.map((kind) => entry(kind.colour, kind.name)), entry(INK.bad, 'calls failed'));
}

// Stretches of sampled keys that have one home, with the most traffic first.
function hottestRanges(samples) {
  const ranges = [];
  for (const { key, part, way, home, weight } of samples.sort(byKey)) {
    if (home !== ranges.at(-1)?.home) ranges.push({ low: key, home, total: 0, writes: 0, ways: WAYS.map(() => 0) });
    const range = ranges.at(-1);
    range.high = key;
    range.total += weight;
    range.writes += isWrite(part) ? weight : 0;
    range.ways[way] += weight;
  }
  return ranges.sort((a, b) => b.total - a.total).slice(0, MOST_RANGES);
}

function keys({ low, high }) {
  const element = make('span.key.fill', format.range(low, high));
  element.title = `${format.exactKey(low)}\n${format.exactKey(high)}`;
  return element;
}

// Pointing at one marks it on the heat map, and a click zooms in on it.
export function showRanges(history, change) {
  const ranges = hottestRanges(history.last(RECENT_SECONDS).flatMap((second) => second.samples));
  const items = ranges.map((range) => {
    const home = history.server(range.home);
    const bar = make('span.bar', ...WAYS.map((way, i) => {
      const part = painted(make('i'), css(way.colour));
      part.style.width = `${100 * range.ways[i] / range.total}%`;
      return part;
    }));
    const mainWay = WAYS[range.ways.indexOf(Math.max(...range.ways))];
    const span = { low: range.low, high: range.high };
    return Object.assign(make('li',
      row(keys(range), make('b', `${format.count(range.total / RECENT_SECONDS)}/s`)),
      row(swatch(home.colour), make('span.fill', `${home.name} · ${format.percent(range.writes / range.total)} writes`),
        make('span.way', mainWay.name), bar)), {
      role: 'button',
      onpointerenter: () => change({ marked: span }),
      onpointerdown: () => change({ bounds: span, marked: null }),
    });
  });
  byId('ranges').replaceChildren(...(items.length > 0 ? items : [make('li.dim', 'There is no traffic.')]));
}

export function showMoves(history, view) {
  const moves = history.last(view.span).flatMap(({ time, moves }) => moves.map((move) => ({ ...move, time })));
  const items = moves.slice(-MOST_MOVES).reverse().map((move) => {
    const [from, to] = [move.from, move.to].map((address) => history.server(address).name);
    const { colour, words } = REASONS[move.reason];
    const item = make('li',
      row(keys(move), make('span.dim', format.clock(move.time))),
      row(make('span.fill', `${from} → ${to} · ${format.count(move.rows)} keys`), make('span.reason', words), swatch(colour)));
    item.title = `from group ${move.from_group} to group ${move.to_group}`;
    return item;
  });
  byId('moves').replaceChildren(...(items.length > 0 ? items : [make('li.dim', 'No branch has moved lately.')]));
}

function stateOf(server) {
  if (!server.up) return ['bad', 'down'];
  if (server.recovering > 0) return ['warn', 'catching up'];
  if (server.draining) return ['warn', 'draining'];
  return server.safe_to_stop ? ['good', 'up'] : ['warn', 'do not stop'];
}

// What a relay does with the range that it reads most, and the prices of a read that it goes by.
function choiceOf(gauges) {
  if (!gauges.price_of_shipping_ns) return [];
  const price = (ns) => `${(ns / 1000).toFixed(1)} µs`;
  return [
    [gauges.mirror_leaves_of_busiest > 0 ? 'relay: mirrors' : 'relay: ships', format.bytes(gauges.mirror_bytes)],
    [`ship ${price(gauges.price_of_shipping_ns)} · mirror ${price(gauges.price_of_mirroring_ns)}`, '']];
}

function tile(server, history, view) {
  const [state, words] = stateOf(server);
  const at = (time) => history.at(time)?.servers.get(server.address);
  const busy = Array.from({ length: view.span }, (_, i) => at(view.end - view.span + 1 + i)?.busy ?? 0);
  const now = server.up ? at(view.end) : undefined;
  const rate = now ? `${format.count(now.rate)}/s` : '';
  const details = [[server.address, server.zone]];
  if (server.up) {
    details.push(
      [`${rate} · ${format.percent(now?.busy ?? 0)} busy`, now?.commitMs ? `commit ${format.milliseconds(now.commitMs)}` : ''],
      [`leads ${server.groups_led} of ${server.replicas} · ${format.count(server.keys)} keys`, format.bytes(server.bytes)],
      ...choiceOf(server.gauges ?? {}));
  }
  const item = make(`li.${state}`,
    row(swatch(server.colour), make('b.fill', server.name), make('span.detail.state', words)),
    row(sparkline(busy, server.colour), state === 'good' ? make('span.brief', rate) : make('span.brief.state', words)),
    make('div.detail.dim', ...details.map(([left, right]) => row(make('span.fill', left), right))));
  item.style.setProperty('--busy', now?.busy ?? 0);
  item.dataset.address = server.address;
  item.title = details.map((parts) => parts.filter(Boolean).join(' · ')).join('\n');
  return item;
}

export function showServers(history, view) {
  const many = history.servers.length > FEW_SERVERS;
  const urgency = (server) => (many ? ['bad', 'warn', 'good'].indexOf(stateOf(server)[0]) : 0);
  const servers = [...history.servers].sort((a, b) => urgency(a) - urgency(b));
  byId('servers').classList.toggle('many', many);
  byId('servers').replaceChildren(...servers.map((server) => tile(server, history, view)));
}
