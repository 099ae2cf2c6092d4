package dev.hawser.server.store.leader;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.kernel.values.LeaseNote;
import dev.hawser.server.peers.HolderSilence;
import dev.hawser.server.peers.LeaseHolders;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.shares.ObjectTable;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.safety.GroupState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the leases in a group's shares, and decides when each is over.
 *
 * <p>It counts a holder's silence in ticks, and only while some gateway could have heard it. The count is kept in {@link LeaseHolders},
 * and {@link SilencePolls} spread it to all servers, so the next leader goes on from there. A lease is over once it is closed, or once its
 * time has passed and one more poll has brought no word. No answer rests on any of this: a holder is fenced by reading its note.
 */
final class Leases {
    /** How often the shares with leases are read again, and each lease is in a poll. */
    private static final int REVIEW_TICKS = 10;

    /** How often all shares are searched, for a holder that died before it was ever heard. */
    private static final int SEARCH_TICKS = 100;

    /** The most that a lease is prolonged for holders that may be reconnecting, however often gateways and leaders change. */
    private static final int MOST_GRACE_TICKS = 100;

    private static final int MOST_PER_POLL = 16_384;

    private final GroupContext context;
    private final GroupState state;
    private final LeaseHolders holders;
    private final SilencePolls polls;
    private final LeaseRemovals removals;
    private final Map<Integer, Map<LeaseNote, Held>> byShare = new TreeMap<>();
    private final Set<LeaseHolders.Holder> found = new HashSet<>();
    private final Set<Integer> toRead = new TreeSet<>();

    /** The shares in which a lease has lately been kept or closed. Its acquire may still have been under way. */
    private final Map<Integer, Long> heardAtTickByShare = new TreeMap<>();

    private long ticks;

    private enum Stage {
        IN_TIME,
        OVERDUE,
        IN_LAST_POLL,
        OVER
    }

    private static final class Held {
        final LeaseHolders.Holder holder;
        final LeaseRemovals.Removal removal;
        long pollAtTick;
        Stage stage = Stage.IN_TIME;

        Held(LeaseHolders.Holder holder, LeaseRemovals.Removal removal) {
            this.holder = holder;
            this.removal = removal;
        }
    }

    Leases(GroupContext context, GroupState state, LeaseRemovals removals) {
        this.context = context;
        this.state = state;
        this.removals = removals;
        holders = context.paths().leaseHolders();
        polls = new SilencePolls(context);
    }

    void onKeep(ToGroup.KeepLease word) {
        holders.hear(word, context.clock().running());
        lookAt(word.share());
        heardAtTickByShare.put(word.share(), ticks);
        if (word.ends() && !found.contains(new LeaseHolders.Holder(word.share(), word.token()))) {
            toRead.add(word.share());
        }
    }

    void onSilences(int server, ToGroup.Silences answer) {
        polls.onAnswer(server, answer);
    }

    /** Hears of a share that may have leases. */
    void lookAt(int share) {
        if (!byShare.containsKey(share)) {
            toRead.add(share);
        }
    }

    void tick() {
        if (ticks % SEARCH_TICKS == 0) {
            toRead.addAll(state.sharesWithAnyOf(LeaseNote.KEYS));
        }
        if (ticks++ % REVIEW_TICKS == 0) {
            toRead.addAll(byShare.keySet());
            toRead.addAll(heardAtTickByShare.keySet());
            heardAtTickByShare.values().removeIf(tick -> ticks - tick > SEARCH_TICKS);
        }
        toRead.forEach(this::read);
        toRead.clear();
        polls.tick();
        List<Held> toPoll = new ArrayList<>();
        byShare.values()
                .forEach(leases -> leases.forEach((note, held) -> {
                    judge(note, held);
                    if (ticks >= held.pollAtTick || held.stage == Stage.OVERDUE) {
                        toPoll.add(held);
                    }
                }));
        removals.tick();
        if (!toPoll.isEmpty() && !polls.isUnderWay()) {
            poll(toPoll);
        }
    }

    private void read(int share) {
        Map<LeaseNote, Held> before = byShare.getOrDefault(share, new LinkedHashMap<>());
        Map<LeaseNote, Held> now = new LinkedHashMap<>();
        for (ObjectTable.Walk walk = state.share(share).objects().scan(LeaseNote.KEYS); walk.next(); ) {
            LeaseNote note = LeaseNote.in(walk.key(), walk.value());
            if (note != null
                    && walk.key().equals(LeaseNote.keyFor(note.entry()))
                    && Arrays.equals(note.object(), walk.value())) {
                Held held = before.remove(note);
                // The commit of a note is a word of its holder.
                held = held != null
                        ? held
                        : new Held(new LeaseHolders.Holder(share, note.token()), removals.of(share, note));
                holders.learn(new HolderSilence(held.holder, walk.time(), 0, false));
                found.add(held.holder);
                now.put(note, held);
            }
        }
        for (Held gone : before.values()) {
            gone.removal.stop();
            found.remove(gone.holder);
        }
        byShare.compute(share, (same, old) -> now.isEmpty() ? null : now);
    }

    private void judge(LeaseNote note, Held held) {
        Silence timeline = context.paths().silence();
        HolderSilence known = holders.count(held.holder, polls.canHoldersBeHeard() ? timeline.tickMicros() : 0);
        long graceMicros = polls.mayHoldersBeReconnecting() ? timeline.microsOf(MOST_GRACE_TICKS) : 0;
        if ((known.silentMicros() - graceMicros) / Micros.ofMillis(1) <= note.ttlMillis()) {
            held.stage = Stage.IN_TIME;
        } else if (held.stage == Stage.IN_TIME) {
            held.stage = Stage.OVERDUE;
        } else if (held.stage == Stage.IN_LAST_POLL && !polls.isUnderWay()) {
            held.stage = Stage.OVER;
        }
        if ((known.hasClosed() || held.stage == Stage.OVER) && !state.readOnly().on()) {
            held.removal.pursue();
        } else {
            held.removal.stop();
        }
    }

    private void poll(List<Held> due) {
        due.sort(Comparator.comparingLong(held -> held.pollAtTick));
        List<HolderSilence> known = new ArrayList<>();
        for (Held held : due.subList(0, Math.min(due.size(), MOST_PER_POLL))) {
            held.pollAtTick = ticks + REVIEW_TICKS;
            held.stage = held.stage == Stage.OVERDUE ? Stage.IN_LAST_POLL : held.stage;
            known.add(holders.count(held.holder, 0));
        }
        polls.begin(known);
    }
}
