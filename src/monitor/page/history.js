// The last few minutes, put together from one survey after another. What a server has told of a
// second is kept as it was first told, so a later survey can only add to the past.

import { WAYS, serverColour } from './palette.js';

export const SECONDS_KEPT = 180;
// By this long after a second has ended, the servers have all filed it.
export const SETTLING_MS = 300;

export const sum = (items, value = (item) => item) => items.reduce((total, item) => total + value(item), 0);
export const byKey = (a, b) => (a.key < b.key ? -1 : Number(a.key > b.key));
const WAY_OF_PART = WAYS.flatMap((way, index) => way.parts.map(() => index));

export class History {
  #seconds = new Map();
  #colours = new Map();
  // The newest second that is complete.
  end = 0;

  take(survey) {
    Object.assign(this, { status: survey.status, self: survey.self, landmarks: survey.landmarks });
    this.end = Math.floor((survey.now_ms - SETTLING_MS) / 1000) - 1;
    this.#name(survey.status.servers);
    for (const second of survey.seconds) {
      const told = second.servers.map((entry) => ({ ...entry, home: survey.status.servers[entry.server].address }));
      const held = this.#seconds.get(second.time);
      const news = told.filter(({ home }) => !held?.servers.has(home));
      if (news.length === 0) continue;
      // Latencies and moves come summed over the servers, so the fuller account of them is kept.
      const totals = held && held.servers.size >= told.length ? held : second;
      this.#seconds.set(second.time, digest(totals, [...(held?.entries ?? []), ...news]));
    }
    for (const time of this.#seconds.keys()) {
      if (Math.abs(time - this.end) > SECONDS_KEPT) this.#seconds.delete(time);
    }
  }

  at(time) {
    return this.#seconds.get(time);
  }

  // Those of the last so many that anybody remembers, oldest first.
  last(count) {
    return Array.from({ length: count }, (_, i) => this.at(this.end - count + 1 + i)).filter(Boolean);
  }

  // The servers that have no record of a second, because they were down or have restarted since.
  missingFrom(second) {
    return this.servers.filter(({ address }) => !second.servers.has(address));
  }

  // Also for one that has left the cluster.
  server(address) {
    return this.byAddress.get(address) ?? { address, name: address || 'unknown', colour: [128, 128, 128] };
  }

  // A server goes by its machine's name, and its port too if the machine has others. It keeps
  // its colour when others join or leave.
  #name(servers) {
    const sharing = new Map();
    for (const { machine } of servers) sharing.set(machine, (sharing.get(machine) ?? 0) + 1);
    const portOf = (address) => address.slice(address.lastIndexOf(':'));
    this.servers = servers
      .map((server) => ({
        ...server,
        name: server.machine + (sharing.get(server.machine) > 1 ? portOf(server.address) : ''),
      }))
      .sort((a, b) => a.name.localeCompare(b.name, 'en', { numeric: true }))
      .map((server, index) => ({ ...server, index, colour: this.#colourOf(server.address) }));
    this.byAddress = new Map(this.servers.map((server) => [server.address, server]));
  }

  #colourOf(address) {
    if (!this.#colours.has(address)) this.#colours.set(address, serverColour(this.#colours.size));
    return this.#colours.get(address);
  }
}

// Gives each sampled key the number of operations that it stands for.
function digest(second, entries) {
  const servers = new Map();
  const samples = [];
  const ways = WAYS.map(() => 0);
  for (const entry of entries) {
    const { home } = entry;
    const rate = sum(entry.operations);
    const weight = rate / sum(entry.keys, (keys) => keys.length);
    entry.keys.forEach((keys, part) => {
      const way = WAY_OF_PART[part];
      ways[way] += entry.operations[part];
      for (const key of keys) samples.push({ key, part, way, home, weight });
    });
    servers.set(home, { rate, busy: Math.min(entry.busy_ms / 1000, 1), commitMs: entry.commit_p99_ms });
  }
  return { ...second, entries, servers, samples, ways, rate: sum(ways) };
}
