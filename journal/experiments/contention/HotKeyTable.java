package io.landfall.core;
import io.landfall.core.HotKeyCaller.*;
import io.landfall.core.wire.Bytes;
import java.util.*;
public class HotKeyTable {
  public static void main(String[] a){ for (String s: a) System.out.println(run(s)); }
  static String run(String arg){
    String[] w=arg.split(":"); String what=w[0]; Leaders l=new Leaders(3); List<HotKeyCaller> calls=new ArrayList<>();
    Style style=w.length>2?Style.valueOf(w[2]):Style.TRANSACT;
    for(double at=0;at<25;at+=l.random.nextExponential()/Double.parseDouble(w[1])) l.after(at*1000,()->{
      List<Integer> c=new ArrayList<>(what.startsWith("one")?List.of(1):what.equals("opp")?List.of(1,2):List.of(1,2,3));
      Collections.shuffle(c,l.random);
      Use use=switch(what){case "puts"->Use.PUT; case "blind"->List.of(Use.PUT,Use.ADD,Use.CHECK).get(l.random.nextInt(3)); case "all"->Use.values()[l.random.nextInt(4)]; default->Use.READ_AND_PUT;};
      var keys=c.stream().map(_->Bytes.of("k"+(c.size()<3?0:l.random.nextInt(10)))).toList();
      calls.add(new HotKeyCaller(l,new Kind(style,use,c,0),calls.size(),keys)); calls.getLast().run();});
    l.pass(55000);
    var ok=calls.stream().filter(c->c.end==End.COMMITTED).toList();
    long[] t=ok.stream().mapToLong(c->c.tookMillis()).sorted().toArray();
    return "%-22s %6.1f/s share %.2f p50 %5d p99 %5d max %5d att %.2f starved %d".formatted(arg, ok.stream().filter(c->c.endedMillis>10000&&c.endedMillis<=25000).count()/15.0,(double)ok.size()/calls.size(),t[t.length/2],t[t.length*99/100],t[t.length-1],ok.stream().mapToInt(c->c.attempt).average().orElse(0),calls.stream().filter(c->c.end==End.TIMED_OUT||c.end==End.OPEN).count());
  }
}
