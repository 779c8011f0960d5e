// The tutorial's box office, through a gateway, with `npm install ioredis`:
//
//   node box_office.js PORT hold|extend|buy|release SEAT BUYER
//   node box_office.js PORT sell|refund BUYER ORDER
//   node box_office.js PORT cart BUYER SECONDS
//   node box_office.js PORT taken
const Redis = require('ioredis');

const HOLD_SECONDS = 600;
const SEATS_FOR_EACH_BUYER = 6;
const SEATS_IN_AN_ORDER = 4;
const SEATS_IN_A_CART = 2;
const SEATS_IN_CARTS = 3;
const ROWS = ['A', 'B', 'C'].flatMap((row) => ['SPAN', `gala/${row}/`, '01', '10']);
const NOT_HELD = 'you do not hold that seat';
const OVER_LIMIT = 'over your limit';

const [port, action, ...words] = process.argv.slice(2);
const redis = new Redis(Number(port), '127.0.0.1');

// Makes a write at most once, though ioredis sends it again after a broken connection.
async function once(...command) {
  const send = redis.call.bind(redis, 'RT.ONCE', await redis.call('RT.ID'), ...command);
  try {
    return await send();
  } catch (first) {
    if (!first.message.startsWith('UNKNOWN')) throw first;
    // A refusal of the repeat says nothing about the first attempt.
    return send().catch(() => Promise.reject(first));
  }
}

const withinLimit = (buyer, seats) => ['ADD', `bought/gala/${buyer}`, seats, 'MAX', SEATS_FOR_EACH_BUYER];
const takenSeats = () => redis.call('RT.RANGE', 'gala/', 'gala0', 1024);

async function seatsOf(buyer, order) {
  const sold = `sold to ${buyer} in order ${order}`;
  return (await takenSeats()).filter(([, value]) => value === sold).map(([seat]) => seat);
}

const actions = {
  async hold(seat, buyer) {
    const held = `held by ${buyer}`;
    const before = await once('SET', seat, held, 'NX', 'EX', HOLD_SECONDS, 'GET');
    return before === null || before === held ? held : `too late: ${before}`;
  },
  async extend(seat, buyer) {
    const held = `held by ${buyer}`;
    return await once('SET', seat, held, 'IFEQ', held, 'EX', HOLD_SECONDS) ? 'extended' : NOT_HELD;
  },
  async release(seat, buyer) {
    return await once('DELIFEQ', seat, `held by ${buyer}`) ? 'released' : NOT_HELD;
  },
  async buy(seat, buyer) {
    const [held, sold] = [`held by ${buyer}`, `sold to ${buyer}`];
    const [outcome] = await once('RT.ATOMIC', 'EXPECT', seat, held, 'PUT', seat, sold, ...withinLimit(buyer, 1));
    // If several steps fail, any of them may be named. So the seat tells what happened.
    const found = outcome === 'done' ? sold : await redis.get(seat);
    if (found === sold) return 'sold';
    return found === held ? OVER_LIMIT : NOT_HELD;
  },
  async sell(buyer, order) {
    const record = `order/gala/${order}`;
    const [outcome, detail] = await once('RT.CLAIM', SEATS_IN_AN_ORDER, `sold to ${buyer} in order ${order}`, ...ROWS,
      'WITH', ...withinLimit(buyer, SEATS_IN_AN_ORDER), 'INSERT', record, buyer);
    if (outcome === 'done') return `sold ${detail.join(' ')}`;
    // An earlier request may have made this order, and its answer been lost.
    if (await redis.get(record) === buyer) return `sold ${(await seatsOf(buyer, order)).join(' ')}`;
    if (outcome === 'sold-out') return 'sold out';
    return detail === 1 ? OVER_LIMIT : "that order is somebody else's";
  },
  async refund(buyer, order) {
    const [record, seats] = [`order/gala/${order}`, await seatsOf(buyer, order)];
    const [outcome] = await once('RT.ATOMIC', 'EXPECT', record, buyer, 'PUT', record, 'refunded',
      'ADD', `bought/gala/${buyer}`, -seats.length, ...seats.flatMap((seat) => ['DELETE', seat]));
    return outcome === 'done' ? 'refunded' : 'no such order';
  },
  // The buyer's slots end with the holds, so the limit frees itself.
  async cart(buyer, seconds) {
    const [outcome, seats] = await once('RT.CLAIM', SEATS_IN_A_CART, `held by ${buyer}`, 'EX', seconds, ...ROWS,
      'WITH', 'INSERT-ANY', `cart/gala/${buyer}/`, 1, SEATS_IN_CARTS, SEATS_IN_A_CART, '', 'EX', seconds);
    if (outcome === 'done') return `held ${seats.join(' ')}`;
    return outcome === 'sold-out' ? 'sold out' : OVER_LIMIT;
  },
  async taken() {
    return (await takenSeats()).map(([seat, value]) => `${seat}: ${value}`).join('\n');
  },
};

actions[action](...words).then(console.log).finally(() => redis.disconnect());
