package dev.hawser.server.memory;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Paces a store's large answers to the lanes, so that they neither pile up in a heap nor take over its loop. Small answers never wait.
 *
 * <p>A lane is sent about a megabyte, and more only once it has taken that. Making answers may take a third of the loop's time. The other
 * questions wait in their order, unanswered, and a repeat keeps the place of its original.
 */
public final class LargeAnswers {

    private static final int TIME_SHARE = 3;
    private static final int MISSED_REPEATS = 3;
    private static final long BURST_MICROS = Micros.ofMillis(20);
    private static final long LOOK_AGAIN_MICROS = Micros.ofMillis(2);

    /** A lane repeats a question under the same number. */
    public record Question(Mailbox lane, long request) {}

    private record Waiting(Runnable answer, long firstAskedMicros, long lastAskedMicros) {}

    private record Sent(long bytes, long atMicros) {}

    private final Loop loop;
    private final Predicate<Mailbox> isCarrying;
    private final Silence silence;
    private final Sizes sizes;
    private final LongSupplier roomBytes;
    private final Map<Question, Waiting> waiting = new LinkedHashMap<>();

    /** The answers that may still be on their way. */
    private final Map<Question, Sent> underWay = new LinkedHashMap<>();

    private @Nullable Question called;
    private long busyUntilMicros = Long.MIN_VALUE;

    private boolean scheduled;

    /**
     * Must be used on the loop.
     *
     * @param isCarrying see {@link Mesh#isCarrying}
     * @param roomBytes how much may be on its way to all lanes together
     */
    public LargeAnswers(
            Loop loop, Predicate<Mailbox> isCarrying, Silence silence, Sizes sizes, LongSupplier roomBytes) {
        this.sizes = sizes;
        this.loop = loop;
        this.isCarrying = isCarrying;
        this.silence = silence;
        this.roomBytes = roomBytes;
    }

    /** Returns the size from which an answer is large. */
    public int leastBytes() {
        return sizes.of(Size.LARGE_ANSWER_BYTES);
    }

    /** Tells whether the question waits already, or its answer is on the way. */
    public boolean absorbsRepeat(Question question) {
        Waiting earlier = waiting.get(question);
        if (earlier != null) {
            waiting.put(question, new Waiting(earlier.answer, earlier.firstAskedMicros, loop.nowMicros()));
        }
        return earlier != null || (underWay.containsKey(question) && isCarrying.test(question.lane));
    }

    /** Tells whether a large answer may be made now. If not, the task is run when it may, and must ask again. */
    public boolean admits(Question question, Runnable retry) {
        forgetArrived();
        if (question.equals(called) || (waiting.isEmpty() && hasRoomFor(question.lane))) {
            return true;
        }
        if (waiting.size() < sizes.of(Size.WAITING_READS)) {
            waiting.put(question, new Waiting(retry, loop.nowMicros(), loop.nowMicros()));
            lookAgainSoon();
        }
        return false;
    }

    /** Takes an answer of any size, and the time at which its making began. */
    public void onSent(Question question, long bytes, long beganMicros) {
        if (bytes >= leastBytes()) {
            long now = loop.nowMicros();
            underWay.merge(question, new Sent(bytes, now), (earlier, again) -> new Sent(earlier.bytes + bytes, now));
            long restMicros = Math.min(silence.resendMicros(), TIME_SHARE * (now - beganMicros));
            busyUntilMicros = Math.max(busyUntilMicros, beganMicros) + restMicros;
        }
    }

    /** An answer takes a moment to reach the mesh. */
    private void forgetArrived() {
        long settledMicros = loop.nowMicros() - LOOK_AGAIN_MICROS;
        underWay.entrySet()
                .removeIf(answer ->
                        answer.getValue().atMicros <= settledMicros && !isCarrying.test(answer.getKey().lane));
    }

    private boolean hasRoomFor(Mailbox lane) {
        long toAll = 0;
        long toLane = 0;
        for (Map.Entry<Question, Sent> answer : underWay.entrySet()) {
            toAll += answer.getValue().bytes;
            toLane += answer.getKey().lane.equals(lane) ? answer.getValue().bytes : 0;
        }
        return toLane < sizes.of(Size.LARGE_ANSWERS_BYTES_PER_LANE)
                && toAll <= roomBytes.getAsLong()
                && busyUntilMicros < loop.nowMicros() + BURST_MICROS;
    }

    private void lookAgainSoon() {
        if (!scheduled && !waiting.isEmpty()) {
            scheduled = true;
            loop.schedule(LOOK_AGAIN_MICROS, this::answerSome);
        }
    }

    private void answerSome() {
        scheduled = false;
        long now = loop.nowMicros();
        // Unless the oldest go too, a long line would answer only questions that have just been given up.
        waiting.values()
                .removeIf(question -> now - question.lastAskedMicros > MISSED_REPEATS * silence.resendMicros()
                        || now - question.firstAskedMicros > silence.worthAnsweringMicros());
        forgetArrived();
        Set<Mailbox> fullLanes = new HashSet<>();
        for (Question question : List.copyOf(waiting.keySet())) {
            if (fullLanes.contains(question.lane) || !hasRoomFor(question.lane)) {
                fullLanes.add(question.lane);
            } else {
                called = question;
                Objects.requireNonNull(waiting.remove(question)).answer.run();
                called = null;
            }
        }
        lookAgainSoon();
    }
}
