package dev.hawser.server.store.history;

import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.server.peers.ToHistory;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The gateways' questions that wait for the history's loop. A repeat takes no second place, and a question that its gateway is about to
 * give up is skipped. Otherwise a long line would lengthen itself, until every answer came too late. Whoever asks again for a page that was
 * skipped gets its old rank, so that the same readers are not skipped for ever.
 */
final class ReadersLine {
    private static final int MAX_LENGTH = 2 * ConsumerEntry.MAX_COUNT;

    private record Question(int server, ToHistory message) {
        /** Leaves out what changes when a reader tries again. */
        ToHistory subject() {
            return message instanceof ToHistory.Read read
                    ? new ToHistory.Read(0, 0, read.group(), read.pattern(), read.after(), 0)
                    : message;
        }
    }

    private record Place(Question question, Runnable answer, long rank, long arrival, long sinceMicros) {}

    private record Skipped(long rank, long atMicros) {}

    private final Loop loop;
    private final Silence silence;
    private final Queue<Place> places =
            new PriorityQueue<>(Comparator.comparingLong(Place::rank).thenComparingLong(Place::arrival));
    private final Set<Question> waiting = new HashSet<>();
    private final Map<ToHistory, Skipped> skippedSubjects = new HashMap<>();
    private long arrivals;

    ReadersLine(Loop loop, Silence silence) {
        this.loop = loop;
        this.silence = silence;
    }

    /** May be called on any loop. */
    synchronized void join(int server, ToHistory message, Runnable answer) {
        var question = new Question(server, message);
        if (places.size() < MAX_LENGTH && waiting.add(question)) {
            Skipped earlier = skippedSubjects.get(question.subject());
            arrivals++;
            places.add(
                    new Place(question, answer, earlier == null ? arrivals : earlier.rank, arrivals, loop.nowMicros()));
            if (places.size() == 1) {
                loop.execute(this::serveOne);
            }
        }
    }

    /** The loop's other work gets its turn after each answer. */
    private void serveOne() {
        Place first = takeFirst();
        if (first != null) {
            first.answer.run();
        }
    }

    private synchronized @Nullable Place takeFirst() {
        long now = loop.nowMicros();
        skippedSubjects.values().removeIf(skipped -> now - skipped.atMicros > silence.patienceMicros());
        Place first = null;
        while (first == null && !places.isEmpty()) {
            Place place = places.remove();
            waiting.remove(place.question);
            if (now - place.sinceMicros <= silence.worthAnsweringMicros()) {
                first = place;
            } else if (skippedSubjects.size() < MAX_LENGTH) {
                skippedSubjects.merge(
                        place.question.subject(),
                        new Skipped(place.rank, now),
                        (earlier, later) -> new Skipped(Math.min(earlier.rank, later.rank), now));
            }
        }
        if (!places.isEmpty()) {
            loop.execute(this::serveOne);
        }
        return first;
    }
}
