#include <roamtree/c.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
static double T(int c){struct timespec t;clock_gettime(c,&t);return t.tv_sec+t.tv_nsec/1e9;}
static char val[9000];static int sz;static roamtree_client*c;static roamtree_queue*q;
static void go(int put,int n){char k[32];sprintf(k,"c/%05d/%08d",sz,n);roamtree_bytes key={k,16};
 if(put)roamtree_put_async(c,key,(roamtree_bytes){val,sz},0,q,1);else roamtree_get_async(c,key,0,q,0);}
int main(int a,char**v){int fl=atoi(v[1]);sz=atoi(v[2]);double secs=atof(v[3]);roamtree_client_options o={sizeof o};o.cluster=getenv("ROAMTREE_CLUSTER");o.policy="route";c=roamtree_open(&o,0);q=roamtree_queue_new();roamtree_result*r[1024];
 for(int i=0;i<1000;i++)go(1,i); for(int n=0;n<1000;){int m=roamtree_queue_take(q,r,1024,-1);n+=m;while(m--)roamtree_result_free(r[m]);}
 double t=T(CLOCK_MONOTONIC),u=T(CLOCK_PROCESS_CPUTIME_ID),e;long n=0;
 if(fl==1){char k[32];sprintf(k,"c/%05d/%08d",sz,1);for(;(e=T(CLOCK_MONOTONIC))<t+secs;n++){roamtree_result*x=roamtree_get(c,(roamtree_bytes){k,16},0);if(!x->value)abort();roamtree_result_free(x);}}
 else{for(int i=0;i<fl;i++)go(0,i%1000);
 while((e=T(CLOCK_MONOTONIC))<t+secs){int m=roamtree_queue_take(q,r,1024,-1);for(int i=0;i<m;i++){if(r[i]->outcome||(!r[i]->tag&&r[i]->value->size!=sz))abort();roamtree_result_free(r[i]);go(rand()%5==0,rand()%1000);n++;}}}
 printf("C %d %dB: %.1fus %.0f/s | ",fl,sz,(T(CLOCK_PROCESS_CPUTIME_ID)-u)/n*1e6,n/(e-t));fflush(stdout);_Exit(0);}
