import asyncio,sys,time,random,roamtree
fl,sz,secs=int(sys.argv[1]),int(sys.argv[2]),float(sys.argv[3]);K=[b'p/%05d/%08d'%(sz,i) for i in range(1000)];V=b'x'*sz;n=0
async def one(c,end):
  global n
  i=random.randrange(1000)
  while time.monotonic()<end:
    i=(i+7)%1000;n+=1
    if i%5==0: await c.put(K[i],V)
    else: assert len(await c.get(K[i]))==sz
async def main():
  async with roamtree.AsyncClient(policy='route') as c:
    await asyncio.gather(*(c.put(k,V) for k in K)); u=time.process_time();m=time.thread_time();e=time.monotonic()+secs
    await asyncio.gather(*(one(c,e) for _ in range(fl))); print(f'Py {fl} {sz}B: {(time.process_time()-u)/n*1e6:.1f}us ({(time.thread_time()-m)/n*1e6:.1f}) {n/secs:.0f}/s | ',end='')
asyncio.run(main())
