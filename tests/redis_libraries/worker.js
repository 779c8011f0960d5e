// worker.js PORT: does the action that each line of its input names, and prints a number for it.
const Redis = require('ioredis');
const Redlock = require('redlock');
const {RateLimiterRedis} = require('rate-limiter-flexible');
const {Mutex} = require('redis-semaphore');
const {Keyv} = require('keyv');
const KeyvRedis = require('@keyv/redis').default;
const {RedisStore} = require('connect-redis');

const client = new Redis(Number(process.argv[2]), '127.0.0.1').on('error', () => {});
const redlock = new Redlock([client], {retryCount: 0});
// Otherwise an error would pass for a lock that is taken.
redlock.on('clientError', (error) => { console.error(error); process.exit(1); });
const limiter = new RateLimiterRedis({storeClient: client, points: 5, duration: 3600});
const sessions = new RedisStore({client});
const store = (method, ...rest) => require('util').promisify(sessions[method]).call(sessions, ...rest);
const session = (hours) => ({seat: 12, cookie: {expires: new Date(Date.now() + hours * 3600000)}});
const mutex = new Mutex(client, 'seat', {lockTimeout: 3600000, acquireAttemptsLimit: 1, refreshInterval: 0});
const keyv = new Keyv(new KeyvRedis(`redis://127.0.0.1:${process.argv[2]}`));
const own = [1, 2, 3].map((number) => `${process.pid}/${number}`);
const count = (answers) => answers.filter(Boolean).length;

let lock;
const actions = {
  lock: () => redlock.lock('seat', 3600000).then((taken) => Boolean(lock = taken), () => false),
  extend: () => lock.extend(7200000).then(() => true),
  unlock: () => lock.unlock().then(() => true),
  'mutex lock': () => mutex.tryAcquire(),
  'mutex unlock': () => mutex.release().then(() => true),
  store: () => keyv.setMany([...own, 'shared'].map((key) => ({key, value: 12, ttl: 3600000}))).then(() => true),
  find: async () => count(await keyv.hasMany([...own, 'shared'])) + count(await keyv.getMany(own)),
  reconnect: async () => (await keyv.store.getClient()).ping().then(() => true, actions.reconnect),
  forget: () => keyv.deleteMany(own),
  hit: () => limiter.consume('alice').then(() => true, (no) => no instanceof Error && Promise.reject(no)),
  hits: async () => (await limiter.get('alice')).consumedPoints,
  login: () => store('set', 'alice', session(1)).then(() => true),
  visit: async () => {
    await store('touch', 'alice', session(2));
    return (await store('get', 'alice'))?.seat ?? 0;
  },
  logout: () => store('destroy', 'alice').then(() => true),
};

(async () => {
  await client.echo('connected');
  console.log('ready');
  for await (const line of require('readline').createInterface({input: process.stdin})) {
    console.log(String(Number(await actions[line]())));
  }
  process.exit(0);
})();
