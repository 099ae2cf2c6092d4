package dev.hawser.server.store.history;

import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.Coverage.Hole;
import dev.hawser.server.peers.ToHistory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;

/**
 * Fills the holes in a store's history from the other stores, one request at a time. A hole is left by a checkpoint that was installed in
 * place of the log, by a disk that was full or slow, and by damage. Former holders of a group are asked too, since they keep their files.
 */
final class Backfill {
    private static final int LEAST_BYTES = 16 << 10;
    private static final int PATIENCE_TICKS = 20;

    /** Some holes are in every replica, so sweeps that bring nothing become rare. */
    private static final int LONGEST_REST_TICKS = 600;

    private static final int SHORTEST_REST_TICKS = 5;

    private record Question(GroupHistory history, Hole hole, int store) {}

    private final Collection<GroupHistory> groups;
    private final Retention retention;
    private final Loop loop;
    private final IntFunction<List<Integer>> sourcesOf;
    private final BiConsumer<Mailbox, ToHistory> send;
    private final ArrayDeque<Question> sweep = new ArrayDeque<>();
    private final Set<Question> answered = new HashSet<>();
    private List<Question> lastSweep = List.of();
    private long request;
    private long askedAtMicros;
    private int ticks;
    private int patienceTicks = PATIENCE_TICKS;
    private int restTicks;

    /** It grows only while answers come within a tick, so that a narrow link stays free for the log. */
    private int maxBytes = LEAST_BYTES;

    Backfill(
            Collection<GroupHistory> groups,
            Retention retention,
            Loop loop,
            IntFunction<List<Integer>> sourcesOf,
            BiConsumer<Mailbox, ToHistory> send) {
        this.groups = groups;
        this.retention = retention;
        this.loop = loop;
        this.sourcesOf = sourcesOf;
        this.send = send;
    }

    void tick() {
        ticks++;
        if (!sweep.isEmpty() && isOutOfReach(sweep.element())) {
            // Each such question would be waited for twice as long as the one before.
            sweep.removeIf(this::isOutOfReach);
            ask();
        } else if (!sweep.isEmpty() && ticks > patienceTicks) {
            // One block may be too large for the link to carry in that time.
            patienceTicks = Math.min(LONGEST_REST_TICKS, 2 * patienceTicks);
            maxBytes = LEAST_BYTES;
            sweep.remove();
            ask();
        } else if (sweep.isEmpty()) {
            List<Question> next = questions(sourcesOf);
            boolean isRepeat = next.equals(lastSweep);
            if (!isRepeat || ticks >= restTicks) {
                restTicks = isRepeat ? Math.min(LONGEST_REST_TICKS, 2 * restTicks) : SHORTEST_REST_TICKS;
                lastSweep = next;
                answered.retainAll(new HashSet<>(next));
                sweep.addAll(next);
                ask();
            }
        }
    }

    private boolean isOutOfReach(Question question) {
        return !sourcesOf.apply(question.history.group).contains(question.store);
    }

    /** Tells whether another store may have something that this one lacks. */
    boolean isBusy() {
        return (!sweep.isEmpty() && restTicks == SHORTEST_REST_TICKS) || !lastSweep.containsAll(questions(sourcesOf));
    }

    /** Tells whether a store that is up has yet to answer about one of its holes. */
    boolean mayFill(GroupHistory history) {
        return questions(sourcesOf).stream()
                .anyMatch(question -> question.history.group == history.group && !answered.contains(question));
    }

    private List<Question> questions(IntFunction<List<Integer>> storesOf) {
        List<Question> questions = new ArrayList<>();
        long wantedAfter = retention.wantedAfter();
        for (GroupHistory history : groups) {
            for (Hole hole : history.keepers > 0 ? history.holesAfter(wantedAfter) : List.<Hole>of()) {
                storesOf.apply(history.group).forEach(store -> questions.add(new Question(history, hole, store)));
            }
        }
        return questions;
    }

    void take(ToHistory.Blocks answer) throws IOException {
        if (sweep.isEmpty() || answer.request() != request) {
            return;
        }
        maxBytes = ticks <= 1 ? Math.min(HistoryPage.MAX_BYTES, 2 * maxBytes) : Math.max(LEAST_BYTES, maxBytes / 2);
        patienceTicks = Math.max(PATIENCE_TICKS, 2 * ticks);
        Question asked = sweep.remove();
        List<Block> blocks = Block.readAll(answer.blocks());
        asked.history.add(blocks);
        answered.add(asked);
        if (blocks.isEmpty()) {
            ask();
            return;
        }
        // The other stores are asked again in the next sweep, for whatever is missing by then.
        sweep.removeIf(other -> other.history.equals(asked.history) && other.hole.through() == asked.hole.through());
        long reached = blocks.get(blocks.size() - 1).summary().through();
        if (reached < asked.hole.through()) {
            sweep.addFirst(new Question(asked.history, new Hole(reached, asked.hole.through()), asked.store));
        } else {
            // No replay would bring these back, and the store that had them may be about to leave.
            asked.history.sync();
        }
        long pause = ++request;
        // This takes at most half of a narrow link, and at most 100 MB/s, which is several times what a port writes.
        long pauseMicros = Math.max(answer.blocks().length() / 100, loop.nowMicros() - askedAtMicros);
        ticks = 0;
        loop.schedule(pauseMicros, () -> {
            if (request == pause && !retention.isOverRoom()) {
                ask();
            }
        });
    }

    private void ask() {
        ticks = 0;
        Question next = sweep.peek();
        if (next != null) {
            request = loop.random().nextLong();
            askedAtMicros = loop.nowMicros();
            send.accept(
                    ToHistory.ofStore(next.store),
                    new ToHistory.AskBlocks(
                            request, next.history.group, next.hole.after(), next.hole.through(), maxBytes));
        }
    }
}
