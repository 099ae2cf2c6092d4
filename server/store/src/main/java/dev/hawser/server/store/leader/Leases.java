package dev.hawser.server.store.leader;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.values.LeaseNote;
import dev.hawser.server.peers.Author;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.shares.ObjectTable;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.safety.GroupState;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Removes the entries whose leases have run out, each by an ordinary attempt that is guarded by its {@link LeaseNote}.
 *
 * <p>When a holder was last heard is in this leader's memory alone, so a new leader gives each its whole time again. Silence is counted in
 * ticks, so that a leader which was itself paused blames nobody. No answer rests on any of this: a holder is fenced by reading its note.
 */
final class Leases {
    /** How often the shares with leases are read again, and a removal is repeated. */
    private static final int READ_TICKS = 10;

    /** How often all shares are searched, for a holder that died before it was ever heard. */
    private static final int SEARCH_TICKS = 100;

    /** After an outage, processes must first connect again. */
    private static final int GRACE_TICKS = 50;

    private static final int MOST_REMOVALS_PER_TICK = 256;
    private static final int MOST_WORDS_PER_TICK = 65_536;
    private static final Author AUTHOR = new Author("", "lease ended");

    private final GroupContext context;
    private final GroupState state;
    private final Consumer<ToGroup.Validate> submit;
    private final Map<Integer, Map<LeaseNote, Held>> byShare = new TreeMap<>();
    private final Set<Integer> toRead = new TreeSet<>();

    /** The holders that were heard in this tick, and whether each has given its lease up. */
    private final Map<Holder, Boolean> words = new HashMap<>();

    private long ticks;
    private long origin;
    private long lastBirth;
    private int removals;

    private record Holder(int share, long token) {}

    private static final class Held {
        long heardAtTick;
        boolean isGivenUp;
        long removeAgainAtTick;
    }

    Leases(GroupContext context, GroupState state, Consumer<ToGroup.Validate> submit) {
        this.context = context;
        this.state = state;
        this.submit = submit;
    }

    void onKeep(ToGroup.KeepLease keep) {
        if (words.size() < MOST_WORDS_PER_TICK) {
            words.merge(new Holder(keep.share(), keep.token()), keep.ends(), Boolean::logicalOr);
            if (keep.ends() || !byShare.containsKey(keep.share())) {
                toRead.add(keep.share());
            }
        }
    }

    void tick() {
        if (ticks % SEARCH_TICKS == 0) {
            toRead.addAll(state.sharesWithAnyOf(LeaseNote.KEYS));
        }
        if (ticks++ % READ_TICKS == 0) {
            toRead.addAll(byShare.keySet());
        }
        toRead.forEach(this::read);
        toRead.clear();
        removals = 0;
        byShare.forEach((share, leases) -> leases.forEach((note, held) -> judge(share, note, held)));
        words.clear();
    }

    private void read(int share) {
        Map<LeaseNote, Held> before = byShare.getOrDefault(share, Map.of());
        Map<LeaseNote, Held> now = new LinkedHashMap<>();
        for (ObjectTable.Walk walk = state.share(share).objects().scan(LeaseNote.KEYS); walk.next(); ) {
            LeaseNote note = LeaseNote.in(walk.key(), walk.value());
            if (note != null && note.key().equals(walk.key()) && Arrays.equals(note.object(), walk.value())) {
                Held held = before.get(note);
                if (held == null) {
                    held = new Held();
                    held.heardAtTick = ticks;
                }
                now.put(note, held);
            }
        }
        byShare.compute(share, (same, old) -> now.isEmpty() ? null : now);
    }

    private void judge(int share, LeaseNote note, Held held) {
        Boolean ends = words.get(new Holder(share, note.token()));
        if (ends != null) {
            held.heardAtTick = ticks;
            held.isGivenUp |= ends;
        }
        long silentMillis =
                (ticks - held.heardAtTick) * context.paths().silence().tickMicros() / Micros.ofMillis(1);
        boolean isOver = held.isGivenUp || (silentMillis > note.ttlMillis() && ticks > GRACE_TICKS);
        if (isOver
                && ticks >= held.removeAgainAtTick
                && !state.readOnly().on()
                && removals++ < MOST_REMOVALS_PER_TICK) {
            held.removeAgainAtTick = ticks + READ_TICKS;
            remove(share, note);
        }
    }

    private void remove(int share, LeaseNote note) {
        origin = origin != 0 ? origin : context.loop().random().nextLong() | 1;
        lastBirth = Math.max(lastBirth + 1, state.last());
        var part = new Part(
                share,
                List.of(),
                List.of(new Guard.Matches(note.key(), note.object())),
                List.of(new Change.Delete(note.key()), new Change.Delete(note.entry())));
        var attempt =
                new Attempt(new TxId(0, origin, lastBirth), 1, context.clock().now(), state.last(), 0, List.of(part));
        submit.accept(new ToGroup.Validate(
                0, List.of(context.group()), attempt, false, List.of(), 0, Integer.MAX_VALUE, AUTHOR));
    }
}
