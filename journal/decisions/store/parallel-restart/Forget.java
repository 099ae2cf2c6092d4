import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.TreeEditor;
import java.lang.management.ManagementFactory;
import java.util.Random;
import java.util.stream.Stream;

/** Remembers 13,000 deletes a second for a minute in 400 shares, and times the forgetting at each tick, with the caches emptied before. */
public class Forget {
    public static void main(String[] unused) {
        var cpu = ManagementFactory.getThreadMXBean();
        var shares = Stream.generate(TreeEditor<Boolean>::new).limit(400).toList();
        var random = new Random(1);
        byte[] other = new byte[96 << 20];
        long time = 0, nanos = 0;
        for (int tick = 0; tick < 1_000; tick++) {
            for (int i = 0; i < 1_300; i++) shares.get(random.nextInt(400)).put(Key.of("containers" + random.nextInt(2_000_000)), ++time, true);
            for (int i = 0; tick >= 800 && i < other.length; i += 64) other[i]++;
            long start = cpu.getCurrentThreadCpuTime();
            for (var share : shares) for (Key key : share.keysThrough(time - 780_000)) { share.timeOf(key); share.remove(key); }
            nanos += tick >= 800 ? cpu.getCurrentThreadCpuTime() - start : 0;
        }
        System.out.println(nanos / 200 / 1_000 + " us a tick");
    }
}
