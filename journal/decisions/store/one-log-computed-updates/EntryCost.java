package dev.hawser.client.view;

import dev.hawser.kernel.bytes.*;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.*;
import dev.hawser.kernel.values.Values;
import dev.hawser.kernel.wire.Section;
import java.lang.management.ManagementFactory;
import java.util.Random;

/** Prints the processor time for which a copy applies one entry, on shares of 1, 2 and 5,000 objects. Compile it against the client's jars. */
public class EntryCost {
    public static void main(String[] args) throws Exception {
        var random = new Random();
        for (int keys : new int[] {5_000, 2, 1}) {
            LiveShare share = new LiveShare(new ShareHandle(1, new dev.hawser.client.raw.ShareIdentity("share", 0)), 1, Runnable::run);
            var copy = new ByteWriter();
            for (int key = 0; key < keys; key++) {
                new Change.Put(Key.of("notes" + key), Fields.of("payload", new byte[keys > 2 ? 256 : 1_016])).write(copy);
            }
            share.stage(new Section(1, Section.Kind.FRESH_COPY, copy.toSlice()), 0);
            var frames = new Section[64];
            for (int frame = 0; frame < frames.length; frame++) {
                var entries = new ByteWriter();
                for (int i = 0; i < 400; i++) {
                    var change = new ByteWriter();
                    new Change.Patch(Key.of("notes" + random.nextInt(keys)), Fields.of("tally", Values.ofLong((1L << 36) + i))).write(change);
                    new LogEntry(1L << 30, new TxId(1, random.nextLong(), 1L << 30), change.toSlice()).write(entries);
                }
                frames[frame] = new Section(1, Section.Kind.ENTRIES, entries.toSlice());
            }
            long nanos = 0;
            for (int round = 0; round < 4; round++) {
                nanos = -ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                for (int i = 0; i < 5_000; i++) {
                    share.stage(frames[i % frames.length], 0);
                    share.keepStaged();
                }
                nanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            }
            System.out.printf("%d keys: %d ns   ", keys, nanos / 5_000 / 400);
        }
        System.out.println();
    }
}
