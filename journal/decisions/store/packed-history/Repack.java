package dev.hawser.server.store.history;

import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.replication.world.FileDisk;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Repack FOLDER SCRATCH SEGMENT-MB MAX-MB: writes and reads the end of a folder's history plain, packed within blocks, and fully packed. */
public class Repack {
    public static void main(String[] a) throws Exception {
        var cpu = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        List<Block> blocks = new ArrayList<>();
        long bytes = 0, commits = 0;
        try (FileDisk from = FileDisk.lock(Path.of(a[0])); FileDisk to = FileDisk.lock(Path.of(a[1]))) {
            List<String> names = from.list().stream().filter(n -> n.startsWith("history-1-")).toList();
            for (int i = names.size() - 1; i > 0 && bytes < Long.parseLong(a[3]) << 20; i--) {
                Segment segment = Segment.load(from, names.get(i));
                List<Block> its = new ArrayList<>();
                for (Segment.Extent extent : segment.extents()) its.addAll(segment.read(extent));
                blocks.addAll(0, its);
                bytes += segment.bytes();
            }
            for (Block block : blocks) commits += HistoryRecord.readAll(block.records()).size();
            System.out.printf("%d commits in %d blocks%n", commits, blocks.size());
            var settings = new HistorySettings(Long.MAX_VALUE, Long.MAX_VALUE, Integer.parseInt(a[2]) << 20, 0);
            for (int round = 0; round < 4; round++) {
                for (String way : List.of("plain", "blocks", "files")) {
                    for (String name : to.list()) to.delete(name);
                    var history = new GroupHistory(1, to, settings,
                            way.equals("plain") ? Packer.leavingPlain() : new Packer(way.equals("files") ? settings.segmentBytes() / 16 : 0, dev.hawser.server.memory.Sizes.SHIPPED, () -> true));
                    long start = cpu.getCurrentThreadCpuTime(), heap = cpu.getCurrentThreadAllocatedBytes();
                    for (int i = 0; i < blocks.size(); i += 8) history.add(blocks.subList(i, Math.min(blocks.size(), i + 8)));
                    long written = cpu.getCurrentThreadCpuTime(), garbage = cpu.getCurrentThreadAllocatedBytes() - heap, size = 0, seen = 0;
                    for (Segment segment : history.segments()) {
                        size += segment.bytes();
                        segment.forgetExtents();
                        for (Segment.Extent extent : segment.extents()) seen += segment.records(extent).size();
                    }
                    if (seen != commits) throw new AssertionError();
                    if (round > 0) System.out.printf("%-7s %4d bytes, written in %4d ns with %4d of garbage, read in %4d ns%n", way, size / commits,
                            (written - start) / commits, garbage / commits, (cpu.getCurrentThreadCpuTime() - written) / commits);
                }
            }
            for (String name : to.list()) to.delete(name);
        }
    }
}
