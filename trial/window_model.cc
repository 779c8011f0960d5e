#include "client/windows.h"
#include <bits/stdc++.h>
using namespace roamtree; using namespace roamtree::client;
struct A{int c; Windows::Ticket t; Instant sent; bool mark=0,ref=0;};
int main(int,char**v){ int N=atoi(v[1]); double over=atof(v[2]), stall=atof(v[3]); const double cost=2.4,ovh=1500; // us
 std::mt19937 r(1); std::vector<std::unique_ptr<Windows>> W; for(int i=0;i<N;i++)W.push_back(std::make_unique<Windows>(WindowSettings{}));
 std::multimap<long,A> up; std::vector<std::multimap<long,A>> down(N); std::vector<long> ser(N,1),ph(N),hop(N); for(int i=0;i<N;i++)ph[i]=r()%8,hop[i]=5+i%20%7;
 Instant t0=Instant{}+1h; double free_at=0,last=0; std::vector<double> lat; long refs=0,fail=0,srv=0; Windows::Key k{GroupId{1}};
 for(long ms=0;ms<12000;ms++){ Instant now=t0+ms*1ms; double rate=(ms<1000?.3:ms<4000?over:ms<8000?.7:0)*1000/cost*.93;
  for(int c=0;c<N;c++) if(ms%8==ph[c]){ auto&w=*W[c]; auto&x=w.window_of(k);
   auto send=[&](Windows::Ticket t,bool n){ if(!w.has_room_for(x,t.serial))return w.queue(x,t,n,now); Windows::enter(x,n); w.take_demand(x,1); long at=ms+2; at+=(8+c%20-at%8)%8+hop[c]-4; up.insert({at,{c,t,now}});};
   while(!down[c].empty()&&down[c].begin()->first<=ms){A a=down[c].begin()->second;down[c].erase(down[c].begin()); w.leave_answered(x,a.sent,a.mark||a.ref,now,1); if(a.ref)refs++,w.queue(x,a.t,false,now); else lat.push_back((now-a.t.began_at)/1.0ms);}
   now+=1ns; while(auto q=w.next(now)) if(q->is_refused)fail++; else send(q->ticket,false);
   for(int n=std::poisson_distribution<>(rate*8/N+1e-9)(r);n--;) send({.serial=(uint64_t)ser[c]++,.timeout=4s,.began_at=now},true);
  }
  if(free_at<=ms+1){ double b=std::max<double>(free_at,ms); std::vector<A> got; while(!up.empty()&&up.begin()->first<=b)got.push_back(up.begin()->second),up.erase(up.begin());
   std::stable_sort(got.begin(),got.end(),[&](auto&x,auto&y){return (x.c+ms)%20<(y.c+ms)%20;});
   double t=ovh/1000+(r()%1000<stall*1000?30:0); static bool cong=0; for(auto&a:got){ if(t>25+ovh/1000&&&a-&got[0]>3000)a.ref=1,t+=.0002; else t+=cost/1000,srv+=ms>=1000&&ms<4000; a.mark=cong; }
   for(auto&a:got)down[a.c].insert({long(b+t)+8+hop[a.c]-4,a}); cong=std::min(t,last)>20; last=t; free_at=b+t; }
 }
 std::sort(lat.begin(),lat.end()); printf("served/cap %.3f p50 %4.0f p99 %4.0f max %4.0f re %.3f fail %ld | ",srv*cost/3e6,lat[lat.size()/2],lat[lat.size()*99/100],lat.back(),1.*refs/lat.size(),fail);}
