package dev.hawser.kernel.wire;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import java.util.ArrayList;
import java.util.List;

/**
 * Says what a process has of a share whose download is not finished. Only gateways look inside it. A process keeps it beside the objects
 * that it describes, and hands it back in its next hello.
 *
 * <p>A download goes through the keys in their order, and each try starts at the lowest key again, to bring what has changed since the
 * last. So the process has <i>stretches</i> of keys, of which the first is the newest. Each key of a stretch is as it was at some time from
 * that stretch's view up to the first stretch's. The process has no key beyond the last stretch.
 */
public record ResumePoint(int share, List<Stretch> stretches) {
    /** Stands for the view of keys that the process does not have. It is below every time. */
    public static final long NO_VIEW = -1;

    private static final int MAX_STRETCHES = 4;

    /** The keys from the end of the stretch before it up to but not including its own end. */
    public record Stretch(Key end, long view) {}

    /** Returns the view since which the process lacks the changes to a key. */
    public long viewOf(Key key) {
        for (Stretch stretch : stretches) {
            if (key.compareTo(stretch.end) < 0) {
                return stretch.view;
            }
        }
        return NO_VIEW;
    }

    /** Tells whether a frame can go on from here, given its view and the time after which all deletes are remembered. */
    public boolean liesWithin(long horizon, long view) {
        return stretches.stream().allMatch(stretch -> horizon <= stretch.view && stretch.view <= view);
    }

    /** Returns the point at which all keys below the end have been brought to a view, which is no older than any here. */
    public ResumePoint advancedTo(Key end, long view) {
        List<Stretch> next = new ArrayList<>(List.of(new Stretch(end, view)));
        stretches.stream().filter(stretch -> stretch.end.compareTo(end) > 0).forEach(next::add);
        if (next.size() > MAX_STRETCHES) {
            // Its keys then count as being as old as those of the next.
            next.remove(1);
        }
        return new ResumePoint(share, next);
    }

    public int encodedBytes() {
        var out = new ByteWriter();
        write(out);
        return out.size();
    }

    public void write(ByteWriter out) {
        var body = new ByteWriter().writeList(stretches, (stretch, list) -> {
            stretch.end.write(list);
            list.writeVarint(stretch.view);
        });
        out.writeVarint(share).writeSlice(body.toSlice());
    }

    public static ResumePoint read(ByteReader in) {
        int share = in.readInt();
        ByteReader body = in.readSlice().reader().limitItems(MAX_STRETCHES);
        List<Stretch> stretches = body.readList(list -> new Stretch(Key.read(list), list.readVarint()));
        body.expectEnd();
        ByteReader.require(!stretches.isEmpty(), "a resume point is empty");
        return new ResumePoint(share, stretches);
    }
}
