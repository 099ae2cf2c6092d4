package dev.hawser.server.gateway.commits;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.wire.Message;
import dev.hawser.server.gateway.lane.Caller;
import dev.hawser.server.gateway.lane.Encoded;
import dev.hawser.server.peers.ToGroup;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** An attempt divided among the groups that it touches, and the message that each of them gets. */
final class Split {
    private static final int ENVELOPE_BYTES = 32;

    /** Up to this much in all, each participant is also given the others' parts, so that this lane cannot hold them up. */
    private static final int MAX_SPARE_BYTES = 32 << 10;

    private static final int SPARE_GUESS_BYTES = 512;

    private final Attempt whole;
    private final NavigableMap<Integer, List<Part>> partsByGroup = new TreeMap<>();

    /** Takes an attempt all of whose shares the caller has open. */
    Split(Caller caller, Attempt whole) {
        this.whole = whole;
        for (Part part : whole.parts()) {
            partsByGroup
                    .computeIfAbsent(groupOf(caller, part), unused -> new ArrayList<>(2))
                    .add(part);
        }
        if (partsByGroup.size() > 1) {
            partsByGroup.replaceAll((group, own) -> withMentions(caller, group));
        }
    }

    /** Returns the groups in rising order. */
    Set<Integer> groups() {
        return partsByGroup.keySet();
    }

    /** Gives the action each group and its message, for an attempt that came in so many bytes. */
    void forEachMessage(int lane, long rank, int bytes, BiConsumer<Integer, Encoded> action) {
        List<Integer> groups = List.copyOf(groups());
        boolean readOnly = whole.writesNothing();
        int lastVoter = lastVoter();
        Map<Integer, Attempt> attempts = new LinkedHashMap<>();
        partsByGroup.forEach((group, parts) -> attempts.put(
                group, new Attempt(whole.id(), whole.number(), rank, whole.snapshot(), whole.heardThrough(), parts)));
        boolean spared = !readOnly && groups.size() > 1 && (long) bytes * groups.size() <= MAX_SPARE_BYTES;
        List<Slice> encoded =
                spared ? attempts.values().stream().map(Split::encode).toList() : List.of();
        attempts.forEach((group, own) -> {
            List<Slice> spares = spared ? sparesBeside(groups.indexOf(group), encoded) : List.of();
            Message message = readOnly
                    ? new ToGroup.Check(lane, own)
                    : new ToGroup.Validate(lane, groups, own, group == lastVoter, spares);
            action.accept(group, Encoded.of(message, bytes + ENVELOPE_BYTES));
        });
    }

    /** Returns the group's parts, and a mention of each share that is written elsewhere, for its doubts to name. */
    private List<Part> withMentions(Caller caller, int group) {
        List<Part> parts = new ArrayList<>(whole.parts().size());
        for (Part part : whole.parts()) {
            boolean isOwn = groupOf(caller, part) == group;
            if (isOwn && !part.isEmpty()) {
                parts.add(part);
            } else if (!part.writes().isEmpty()) {
                parts.add(Part.mentionOf(part.share()));
            }
        }
        return parts;
    }

    /**
     * Picks the group that votes after all the others, or 0 for none. Places in a queue or list cannot share a mark, so
     * writers that never conflict would otherwise go one at a time. The last voter needs no marks.
     */
    private int lastVoter() {
        if (partsByGroup.size() > 1) {
            for (var entry : partsByGroup.entrySet()) {
                for (Part part : entry.getValue()) {
                    if (part.writes().stream().anyMatch(Write::changesAnOrder)) {
                        return entry.getKey();
                    }
                }
            }
        }
        return 0;
    }

    private static Slice encode(Attempt attempt) {
        var out = new ByteWriter(SPARE_GUESS_BYTES);
        attempt.write(out);
        return out.toSlice();
    }

    /** Returns the encoded attempts, with a blank in the place of the receiver's own. */
    private static List<Slice> sparesBeside(int own, List<Slice> attempts) {
        List<Slice> spares = new ArrayList<>(attempts);
        spares.set(own, Slice.of(new byte[0]));
        return spares;
    }

    private static int groupOf(Caller caller, Part part) {
        return Objects.requireNonNull(caller.share(part.share())).group();
    }
}
