package dev.hawser.server.store.history;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;

/** Some consecutive blocks of a group's history, which a recovery has found in a file or replayed. See {@link Summary}. */
public record HeldBlocks(int group, long after, long through, long startTime, long endTime, boolean hasCommits) {
    static HeldBlocks of(int group, Summary blocks) {
        return new HeldBlocks(
                group, blocks.after(), blocks.through(), blocks.startTime(), blocks.endTime(), blocks.hasCommits());
    }

    /** Returns one for each file that can be read, and changes none. */
    public static List<HeldBlocks> on(Disk disk) throws IOException {
        List<HeldBlocks> held = new ArrayList<>();
        for (String name : disk.list()) {
            Matcher parts = Segment.NAME.matcher(name);
            try {
                Segment segment = parts.matches() ? Segment.load(disk, name) : null;
                if (segment != null) {
                    held.add(of(Integer.parseInt(parts.group(1)), segment.summary()));
                }
            } catch (IOException unreadable) {
                // The logs of a failing disk must still be saved.
            }
        }
        return held;
    }

    /** Adds itself to a list of its group's, as a part of the last one if it begins within that or at its end. */
    public void joinTo(List<HeldBlocks> runs) {
        HeldBlocks last = runs.isEmpty() ? null : runs.get(runs.size() - 1);
        if (last == null || after < last.after || after > last.through) {
            runs.add(this);
        } else {
            runs.set(
                    runs.size() - 1,
                    new HeldBlocks(
                            group,
                            last.after,
                            Math.max(through, last.through),
                            last.startTime,
                            Math.max(endTime, last.endTime),
                            hasCommits || last.hasCommits));
        }
    }

    /** Leaves out what follows the batch with this index, which may be all. The times stay as they are. */
    public HeldBlocks upTo(long index) {
        long end = Math.max(after, Math.min(through, Recorder.lastSequenceOf(index)));
        return new HeldBlocks(group, after, end, startTime, endTime, hasCommits && after < end);
    }

    public void write(ByteWriter out) {
        out.writeVarint(group)
                .writeVarint(after)
                .writeVarint(through)
                .writeVarint(startTime)
                .writeVarint(endTime)
                .writeBoolean(hasCommits);
    }

    public static HeldBlocks read(ByteReader in) {
        return new HeldBlocks(
                in.readInt(), in.readVarint(), in.readVarint(), in.readVarint(), in.readVarint(), in.readBoolean());
    }
}
