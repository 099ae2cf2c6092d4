package dev.hawser.server.store.history;

import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.server.peers.ToHistory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The gateways' questions that wait for the history's loop. A repeat takes no second place, and a question that its gateway is about to
 * give up is dropped. Otherwise a long line would lengthen itself, until every answer came too late. The place in the line belongs to the page
 * that is wanted, so a reader who gives up and asks again keeps it.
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

    /** It is answered only until a time, since by then another store may have done so, or its gateway gives up. */
    private record Asked(Question question, Runnable answer, long untilMicros) {}

    /** The questions for one page, the oldest first. */
    private static final class Place {
        final Deque<Asked> asked = new ArrayDeque<>();
        long lastAskedMicros;

        /** The most that have waited here before the first answer. It gets no more answers than that, so newcomers cannot keep it in front. */
        int readers;

        int answers;
    }

    private final Loop loop;
    private final Silence silence;
    private final Map<ToHistory, Place> places = new LinkedHashMap<>();
    private final Set<Question> waiting = new HashSet<>();

    /** When each unanswered question was first heard, the oldest first. A repeat does not put off its gateway's deadline. */
    private final Map<Question, Long> firstHeard = new LinkedHashMap<>();

    private boolean isServing;

    ReadersLine(Loop loop, Silence silence) {
        this.loop = loop;
        this.silence = silence;
    }

    /** May be called on any loop. */
    synchronized void join(int server, ToHistory message, Runnable answer) {
        var question = new Question(server, message);
        if (waiting.size() >= MAX_LENGTH || !waiting.add(question)) {
            return;
        }
        Place place = places.computeIfAbsent(question.subject(), unused -> new Place());
        dropLapsed(place);
        long now = loop.nowMicros();
        place.lastAskedMicros = now;
        long first = firstHeard.computeIfAbsent(question, unused -> now);
        long lastChance = first + silence.patienceMicros() - silence.tickMicros();
        place.asked.add(new Asked(question, answer, Math.min(now + silence.worthAnsweringMicros(), lastChance)));
        if (place.answers == 0) {
            place.readers = Math.max(place.readers, place.asked.size());
        }
        if (!isServing) {
            isServing = true;
            loop.execute(this::serveOne);
        }
    }

    /** The loop's other work gets its turn after each answer. */
    private void serveOne() {
        Asked next = takeNext();
        if (next != null) {
            next.answer.run();
        }
    }

    private synchronized @Nullable Asked takeNext() {
        Iterator<Long> times = firstHeard.values().iterator();
        while (times.hasNext() && loop.nowMicros() - times.next() > silence.patienceMicros()) {
            times.remove();
        }
        Place first = firstInUse();
        Asked next = first == null ? null : takeFrom(first);
        isServing = !waiting.isEmpty();
        if (isServing) {
            loop.execute(this::serveOne);
        }
        return next;
    }

    /** A place without questions is kept for a while, as its readers pause before they ask again. */
    private @Nullable Place firstInUse() {
        for (Iterator<Place> each = places.values().iterator(); each.hasNext(); ) {
            Place place = each.next();
            dropLapsed(place);
            if (!place.asked.isEmpty()) {
                return place;
            } else if (loop.nowMicros() - place.lastAskedMicros > 2 * silence.patienceMicros()) {
                each.remove();
            }
        }
        return null;
    }

    /** Takes the latest question, since an earlier one may be of the same reader, who no longer waits for it. */
    private Asked takeFrom(Place place) {
        Asked latest = place.asked.removeLast();
        waiting.remove(latest.question);
        firstHeard.remove(latest.question);
        if (++place.answers >= place.readers) {
            places.remove(latest.question.subject());
            if (!place.asked.isEmpty()) {
                place.answers = 0;
                place.readers = place.asked.size();
                places.put(latest.question.subject(), place);
            }
        }
        return latest;
    }

    private void dropLapsed(Place place) {
        long now = loop.nowMicros();
        place.asked.removeIf(asked -> asked.untilMicros <= now && waiting.remove(asked.question));
    }
}
