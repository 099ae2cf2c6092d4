package dev.hawser.server.gateway;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.server.directory.ShareEntry;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Times the sorting of a feed of 300 entries into 400 shares, with a cold cache. It is compiled against the gateway's test classes.
 */
public class LaneCost {
    public static void main(String[] args) throws Exception {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        var scene = new Scene();
        var random = new SplittableRandom(1);
        ShareEntry[] shares = new ShareEntry[400];
        Arrays.setAll(shares, i -> scene.catalog.add("s" + i, 1));
        ScriptedProcess reader = scene.process();
        reader.askToOpen(shares);
        scene.runMillis(1_000);
        reader.congest();
        scene.network = message -> List.of(1_000L);
        Method log = Arrays.stream(ScriptedLeader.class.getDeclaredMethods())
                .filter(method -> method.getName().equals("log")).findAny().orElseThrow();
        log.setAccessible(true);
        Object noSeals = java.lang.reflect.Array.newInstance(log.getParameterTypes()[2].getComponentType(), 0);
        long[] other = new long[1 << 19];
        long[] nanos = new long[6_000];
        long[] garbage = new long[nanos.length];
        for (int round = 0; round < nanos.length; round++) {
            var entries = new ByteWriter();
            long time = scene.clock.now();
            for (int i = 0; i < 300; i++) {
                var change = new ByteWriter();
                Scene.filler("k" + random.nextInt(100), 150).write(change);
                new LogEntry(++time, new TxId(0, 1, time), change.toSlice())
                        .write(entries.writeVarint(shares[random.nextInt(shares.length)].id()));
            }
            log.invoke(scene.first, time, entries.toArray(), noSeals);
            scene.first.forgetFeed();
            for (int i = 0; i < other.length; i += 8) {
                other[i]++;
            }
            nanos[round] -= threads.getCurrentThreadCpuTime();
            garbage[round] -= threads.getCurrentThreadAllocatedBytes();
            scene.runMillis(1);
            nanos[round] += threads.getCurrentThreadCpuTime();
            garbage[round] += threads.getCurrentThreadAllocatedBytes();
            scene.runMillis(4);
        }
        System.out.printf("%d ns and %d B for an entry%n", median(nanos) / 300, median(garbage) / 300);
    }

    static long median(long[] all) {
        return Arrays.stream(all).skip(all.length / 2).sorted().toArray()[all.length / 4];
    }
}
