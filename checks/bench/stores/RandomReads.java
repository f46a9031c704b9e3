import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Prints how many random reads a second a disk makes past the page cache, and the microseconds of
 * processor time for each. Arguments: the seconds, the depth, the bytes of a read, and the files.
 */
public final class RandomReads {
  private static final int PAGE_BYTES = 4096;

  public static void main(String[] arguments) throws Exception {
    int seconds = Integer.parseInt(arguments[0]);
    int depth = Integer.parseInt(arguments[1]);
    int bytes = Integer.parseInt(arguments[2]);
    List<FileChannel> files = new ArrayList<>();
    for (String name : List.of(arguments).subList(3, arguments.length)) {
      files.add(
          FileChannel.open(Path.of(name), StandardOpenOption.READ, ExtendedOpenOption.DIRECT));
    }
    long busyBefore = busyMicros();
    long end = System.nanoTime() + seconds * 1_000_000_000L;
    Callable<Long> reader = () -> readUntil(end, files, bytes);
    ExecutorService threads = Executors.newFixedThreadPool(depth);
    long reads = 0;
    for (Future<Long> each : threads.invokeAll(Collections.nCopies(depth, reader))) {
      reads += each.get();
    }
    System.out.println(reads / seconds + " " + (busyMicros() - busyBefore) / reads);
    threads.shutdown();
  }

  private static long busyMicros() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1000;
  }

  private static long readUntil(long end, List<FileChannel> files, int bytes) throws IOException {
    ByteBuffer room = ByteBuffer.allocateDirect(bytes + PAGE_BYTES).alignedSlice(PAGE_BYTES);
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long reads = 0;
    for (; System.nanoTime() < end; reads++) {
      FileChannel file = files.get(random.nextInt(files.size()));
      long page = random.nextLong((file.size() - bytes) / PAGE_BYTES);
      file.read(room.clear().limit(bytes), page * PAGE_BYTES);
    }
    return reads;
  }
}
