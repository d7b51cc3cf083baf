"""hooks.py DIR PORT: registers an endpoint for each merchant of the sandbox, and acknowledges its events."""
import asyncio,json,ssl,sys,urllib.request,re,threading,time,concurrent.futures
d,port=sys.argv[1],int(sys.argv[2]); m=json.load(open(d+'/cluster.json')); count=0
ca=ssl.create_default_context(cafile=d+'/secrets/ca.crt'); ca.verify_flags&=~ssl.VERIFY_X509_STRICT
def register(line):
    key=re.search(r'sk_test_\w+',line)[0]; url=[v for k,v in m.items() if k.lower().startswith('edge')][0][0]
    urllib.request.urlopen(urllib.request.Request(url+'/v1/webhook_endpoints',f'url=http://127.0.0.1:{port}/{key[-6:]}&enabled_events[]=*'.encode(),{'Authorization':'Bearer '+key}),context=ca).read()
class Receiver(asyncio.Protocol):
    def connection_made(self,t): self.t=t
    def data_received(self,data):
        global count
        if data.startswith(b'POST'): count+=1; self.t.write(b'HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n')
def main():
    with concurrent.futures.ThreadPoolExecutor(10) as e: list(e.map(register,open(d+'/merchants.jsonl')))
    time.sleep(float(sys.argv[3])-10); a=count; time.sleep(10); print('webhooks/s',(count-a)//10,flush=True)
async def run():
    await asyncio.get_running_loop().create_server(Receiver,'127.0.0.1',port,backlog=4096); await asyncio.to_thread(main)
asyncio.run(run())
