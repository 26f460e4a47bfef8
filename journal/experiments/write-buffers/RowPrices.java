import java.nio.*; import java.nio.file.*; import java.util.*; import org.rocksdb.*;
/** CPU for one sorted row on its way into a table file, and through a merge, by several routes. */
public class RowPrices {
  static final int N=500_000, KEY=36, VAL=140; static final com.sun.management.OperatingSystemMXBean OS=(com.sun.management.OperatingSystemMXBean)java.lang.management.ManagementFactory.getOperatingSystemMXBean();
  static long cpu(){return OS.getProcessCpuTime();}
  public static void main(String[] a) throws Exception { RocksDB.loadLibrary(); Random r=new Random(1);
    int runs=Integer.getInteger("runs",4); byte[] v=new byte[VAL]; r.nextBytes(v); byte[][][] all=new byte[runs][N][];
    for (byte[][] keys: all){ for(int i=0;i<N;i++){byte[] k=new byte[KEY]; r.nextBytes(k); ByteBuffer.wrap(k).putInt(i%75).putInt(0).put("order/".getBytes()); keys[i]=k;} Arrays.sort(keys,Arrays::compareUnsigned); for(int i=0;i<N;i++)keys[i]=keys[i].clone();}
    for(String mode:a){ Path d=Files.createTempDirectory(Path.of("."),"db"); Properties p=new Properties(); p.put("num_levels","24");
      if(mode.contains("hint"))p.put("memtable_insert_with_hint_prefix_extractor","rocksdb.FixedPrefix.8");
      if(mode.contains("vector"))p.put("memtable_factory","vector");
      String t="block_size="+(mode.contains("16k")?16384:8192)+";index_type=kTwoLevelIndexSearch"+(mode.contains("nofilter")?"":";filter_policy=bloomfilter:10;partition_filters=true;metadata_block_size=8192");
      p.put("block_based_table_factory","{"+t+"}");
      ColumnFamilyOptions cf=ColumnFamilyOptions.getColumnFamilyOptionsFromProps(p).setCompressionType(CompressionType.NO_COMPRESSION).setWriteBufferSize(256<<20).setCompactionStyle(CompactionStyle.UNIVERSAL).setDisableAutoCompactions(true);
      if(mode.contains("bloom"))cf.setMemtableWholeKeyFiltering(true).setMemtablePrefixBloomSizeRatio(0.005);
      DBOptions db=new DBOptions().setCreateIfMissing(true).setAllowConcurrentMemtableWrite(!mode.contains("vector")).setBytesPerSync(1<<20).setAllowFAllocate(false).setUseDirectIoForFlushAndCompaction(mode.contains("direct"));
      Options o=new Options(db,cf); long in=0,fl=0;
      try(RocksDB rocks=RocksDB.open(o,d.toString())){ WriteOptions w=new WriteOptions().setDisableWAL(true);
        for(int run=0;run<runs;run++){ byte[][] keys=all[run]; if(run==1){in=fl=0;} long t0=cpu(),t1;
          if(mode.contains("sst")){ ByteBuffer k=ByteBuffer.allocateDirect(99),val=ByteBuffer.allocateDirect(VAL).put(v); String f=d+"/x"+run;
            try(SstFileWriter s=new SstFileWriter(new EnvOptions(db).setUseDirectWrites(mode.contains("direct")),o)){s.open(f); for(byte[] key:keys)s.put(k.clear().put(key).flip(),val.clear()); s.finish();}
            t1=cpu(); rocks.ingestExternalFile(List.of(f),new IngestExternalFileOptions().setMoveFiles(true));
          } else { for(int i=0;i<N;i+=1000){ ByteBuffer b=ByteBuffer.allocate(12+1000*(4+KEY+VAL)); b.putLong(0).putInt(Integer.reverseBytes(1000));
              for(int j=i;j<i+1000;j++)b.put((byte)1).put((byte)KEY).put(keys[j]).put((byte)(VAL|128)).put((byte)(VAL>>7)).put(v);
              try(WriteBatch wb=new WriteBatch(b.array())){rocks.write(w,wb);} }
            t1=cpu(); rocks.flush(new FlushOptions().setWaitForFlush(true)); }
          in+=t1-t0; fl+=cpu()-t1; }
        long t0=cpu(); rocks.compactRange(); long m=cpu()-t0; long n=(runs-1L)*N;
        System.out.printf("%-22s in %4d flush %4d sum %4d | merge of %d %4d ns a row%n",mode,in/n,fl/n,(in+fl)/n,runs,m/runs/N); }
      new ProcessBuilder("rm","-rf",d.toString()).start().waitFor(); } } }
