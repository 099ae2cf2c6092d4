package dev.hawser.server.store.turns;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.server.store.safety.ScriptedGroup;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A schedule whose writers read an entry and both its neighbours. There is a long backlog, and some turns are slow. */
class NeighbouringTurnsTest {
    private static final int ENTRIES = 256;
    private static final int BACKLOG = 2_000;
    private static final long RUN_MICROS = Micros.ofSeconds(10);

    private record Edit(int entry, long rank, long queuedAtMicros) {}

    private record Holder(TxId id, long doneAtMicros) {}

    private final ScriptedGroup group = new ScriptedGroup();
    private final Random random = new Random(1);
    private final PriorityQueue<Holder> holders = new PriorityQueue<>(Comparator.comparingLong(Holder::doneAtMicros));
    private final Map<TxId, Edit> unfinished = new LinkedHashMap<>();
    private final Map<Integer, NavigableSet<Long>> ranksByEntry = new HashMap<>();
    private long now;
    private int served;
    private long longestWaitMicros;

    private final Turns.Host host = new Turns.Host() {
        @Override
        public long nowMicros() {
            return now;
        }

        @Override
        public void grant(Mailbox lane, ToGroup.QueueForTurn request, long time) {
            checkOrder(Objects.requireNonNull(unfinished.get(request.id())));
            holders.add(new Holder(request.id(), now + Micros.ofMillis(random.nextInt(10) == 0 ? 60 : 15)));
        }
    };
    private final Turns turns = new Turns(group.state(), host, StoreSettings.DEFAULT, Silence.SHIPPED);

    @Test
    void aSlowTurnHoldsUpItsNeighboursButNotTheWholeSchedule() {
        run();

        assertThat(served).as("strictly in order of age, it would be 30,691").isGreaterThan(50_000);
        assertThat(longestWaitMicros).as("1.3 to 1.8 s, depending on the seed").isLessThan(Micros.ofSeconds(2));
    }

    private void run() {
        for (; now < RUN_MICROS; now += Micros.ofMillis(1)) {
            while (!holders.isEmpty() && holders.element().doneAtMicros() <= now) {
                finish(holders.remove().id());
            }
            while (unfinished.size() < BACKLOG) {
                queueFor(1 + random.nextInt(ENTRIES));
            }
            turns.grantReady();
            // The oldest counts while it waits, as one that starves would never be seen to finish.
            longestWaitMicros = Math.max(
                    longestWaitMicros,
                    now - unfinished.values().iterator().next().queuedAtMicros());
        }
    }

    private void finish(TxId id) {
        turns.leave(id, 1);
        Edit edit = Objects.requireNonNull(unfinished.remove(id));
        Objects.requireNonNull(ranksByEntry.get(edit.entry())).remove(edit.rank());
        served++;
    }

    /** These two rules are why nobody starves: each ticket has only so many older ones to outlast. */
    private void checkOrder(Edit edit) {
        assertThat(oldestAt(edit.entry())).as("writers of one entry go by age").isEqualTo(edit.rank());
        for (int neighbour : List.of(edit.entry() - 1, edit.entry() + 1)) {
            long rank = oldestAt(neighbour);
            if (rank < edit.rank()) {
                assertThat(Math.min(oldestAt(neighbour - 1), oldestAt(neighbour + 1)))
                        .as("an older neighbour is passed only while it waits for a still older one")
                        .isLessThan(rank);
            }
        }
    }

    private long oldestAt(int entry) {
        NavigableSet<Long> ranks = ranksByEntry.get(entry);
        return ranks == null || ranks.isEmpty() ? Long.MAX_VALUE : ranks.first();
    }

    private void queueFor(int entry) {
        Attempt edit = group.attempt(key(entry - 1), key(entry), key(entry + 1), ScriptedGroup.put(key(entry)));
        unfinished.put(edit.id(), new Edit(entry, edit.rank(), now));
        ranksByEntry.computeIfAbsent(entry, unused -> new TreeSet<>()).add(edit.rank());
        turns.queue(
                new Mailbox(1, Mailbox.Kind.LANE, 0),
                new ToGroup.QueueForTurn(
                        0,
                        edit.id(),
                        1,
                        edit.rank(),
                        ToGroup.QueueForTurn.Scope.ONE_GROUP,
                        false,
                        Micros.ofMillis(100),
                        Micros.ofSeconds(1),
                        Long.MAX_VALUE,
                        "",
                        Claim.of(edit)));
    }

    private static Key key(int entry) {
        return Key.of("entry-" + entry);
    }
}
