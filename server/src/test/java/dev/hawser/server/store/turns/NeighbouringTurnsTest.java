package dev.hawser.server.store.turns;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.store.state.Command;
import dev.hawser.server.store.state.ScriptedGroup;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A schedule whose writers read an entry and both its neighbours. There is a long backlog, and some turns are slow. */
class NeighbouringTurnsTest {
    private static final int ENTRIES = 256;
    private static final int BACKLOG = 2_000;
    private static final long RUN_MICROS = Micros.ofSeconds(10);

    private record Holder(TxId id, long doneAtMicros) {}

    private final ScriptedGroup group = new ScriptedGroup();
    private final Random random = new Random(1);
    private final PriorityQueue<Holder> holders = new PriorityQueue<>(Comparator.comparingLong(Holder::doneAtMicros));
    private final Map<TxId, Long> queuedAtMicros = new HashMap<>();
    private long now;

    private final Turns turns = new Turns(group.state(), new Turns.Host() {
        @Override
        public long nowMicros() {
            return now;
        }

        @Override
        public Iterable<Command.Validate> admitted() {
            return List.of();
        }

        @Override
        public void grant(Mailbox lane, ToGroup.QueueForTurn request, long time) {
            holders.add(new Holder(request.id(), now + Micros.ofMillis(random.nextInt(10) == 0 ? 60 : 15)));
        }
    });

    @Test
    void aSlowTurnHoldsUpItsNeighboursButNotTheWholeSchedule() {
        int served = 0;
        long longestWaitMicros = 0;
        for (; now < RUN_MICROS; now += Micros.ofMillis(1)) {
            while (!holders.isEmpty() && holders.element().doneAtMicros() <= now) {
                TxId done = holders.remove().id();
                turns.leave(done, 1);
                longestWaitMicros = Math.max(longestWaitMicros, now - queuedAtMicros.remove(done));
                served++;
            }
            while (queuedAtMicros.size() < BACKLOG) {
                queueFor(1 + random.nextInt(ENTRIES));
            }
            turns.grantReady();
        }

        assertThat(served).as("strictly in order of age, it would be 30,691").isGreaterThan(40_000);
        assertThat(longestWaitMicros).as("nobody is passed for ever").isLessThan(Micros.ofSeconds(2));
    }

    private void queueFor(int entry) {
        Attempt edit = group.attempt(key(entry - 1), key(entry), key(entry + 1), ScriptedGroup.put(key(entry)));
        queuedAtMicros.put(edit.id(), now);
        turns.queue(
                new Mailbox(1, Mailbox.Kind.LANE, 0),
                new ToGroup.QueueForTurn(
                        0, edit.id(), 1, edit.rank(), Micros.ofMillis(100), Long.MAX_VALUE, "", Claim.of(edit)));
    }

    private static Key key(int entry) {
        return Key.of("entry-" + entry);
    }
}
