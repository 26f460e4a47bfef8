import io.landfall.storage.*; import java.nio.file.*; import java.util.*; import java.util.concurrent.*;
/** Writes 2 GB as fast as the store takes them, and then times the first reads of a group that has buffered rows. */
public class BulkWrites { public static void main(String[] a) throws Exception {
 RocksStore s=RocksStore.open(Path.of(a[0]),Throwable::printStackTrace); long base=rss(),peak=0,t=System.nanoTime(),logged=0; var q=new ArrayDeque<CompletableFuture<Void>>(); CompletableFuture<Void> f=CompletableFuture.completedFuture(null);
 for(int i=0;i<2000;i++){int n=i; q.add(s.write(i%64,w->{var r=new SplittableRandom(n); byte[] k=new byte[24],v=new byte[1000]; for(int j=0;j<1000;j++){r.nextBytes(k); w.put(Store.Table.KEYS,k,0,24,v,0,1000);}})); if(q.size()>16)q.remove().join(); if(++logged>256&&f.isDone()){logged=0;f=s.flush();} if(i%20==0)peak=Math.max(peak,rss());}
 q.forEach(CompletableFuture::join); s.flush().join(); System.out.printf("bulk %.0f MB/s, peak native %d MiB%n",2048/((System.nanoTime()-t)/1e9),peak-base);
 for(int round=0;round<5;round++){ for(int i=0;i<20;i++){int n=i+round*99; s.write(70,w->{var r=new SplittableRandom(n); byte[] k=new byte[32],v=new byte[130]; for(int j=0;j<250;j++){r.nextBytes(k); w.put(Store.Table.KEYS,k,0,32,v,0,130);}}).join();}
  t=System.nanoTime(); if(round%2==1){s.lookUp(List.of(new Store.Lookup(70,new byte[3]))).join();System.out.printf("first lookup %.2f ms; ",(System.nanoTime()-t)/1e6);} t=System.nanoTime(); s.read(70,v->{v.scan(Store.Table.KEYS,new byte[0],(k,x)->false);return 1;}).join(); System.out.printf("first scan after 5000 rows %.2f ms%n",(System.nanoTime()-t)/1e6); s.flush().join(); s.flush().join();}
 io.landfall.replication.loop.Halt.exit(0);}
 static long rss() throws Exception {return Files.readAllLines(Path.of("/proc/self/status")).stream().filter(l->l.startsWith("RssAnon")).mapToLong(l->Long.parseLong(l.split("\\s+")[1])/1024).sum();}}
