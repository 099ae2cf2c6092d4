package dev.hawser.server.shadow;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.server.ServerSettings;
import dev.hawser.server.memory.Size;
import dev.hawser.server.memory.Sizes;
import dev.hawser.server.meters.Meters;
import dev.hawser.server.peers.Roster;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.store.Understudy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Decides when a server asks for a sample, and how often it plays it. Until it has played about as much as a JVM needs to compile a leader's code,
 * it plays for half of the time. After that it plays now and then, to keep up with changes in the traffic.
 *
 * <p>It is handed nothing with which it could change the server's state or send a message. All its work is done on the sandbox's loop.
 */
public final class Shadow implements Understudy {
    private static final int PLAYS_WHILE_COLD = 8;
    private static final int PLAYS_WHEN_WARM = 2;
    private static final int WARM_PAUSE_TICKS = 200;
    private static final int ASIDE_TICKS = 50;

    /** A sample that has not come by then is asked for again. */
    private static final int PATIENCE_TICKS = 20;

    /** A sample takes several times its size while it is played. */
    private static final int HEAP_PARTS = 512;

    /**
     * Where a shadow runs.
     *
     * @param loop has no other work. Nothing that fails or is logged on it concerns the server
     * @param meters are read by nobody
     */
    public record Sandbox(Loop loop, Meters meters) {}

    /** What a shadow may know of its server. The roster only answers questions. */
    record Stage(Sandbox sandbox, ServerSettings settings, Sizes sizes, Roster roster) {}

    private final Stage stage;
    private final Loop loop;
    private final BooleanSupplier hasRoom;
    private final int sampleBytes;
    private final AtomicLong nextSampleAtMicros = new AtomicLong(Long.MIN_VALUE);
    private final List<ToGroup.Traffic.Heard> arrived = new ArrayList<>();
    private volatile long asideUntilMicros = Long.MIN_VALUE;
    private long playedAttempts;
    private final AtomicLong playedCommits = new AtomicLong();
    private long arrivedBytes;
    private boolean isPlaying;

    /** The last argument tells any thread whether the server has memory and processor time to spare. */
    public Shadow(Sandbox sandbox, ServerSettings settings, Sizes sizes, Roster roster, BooleanSupplier hasRoom) {
        stage = new Stage(sandbox, settings, sizes, roster);
        loop = sandbox.loop();
        this.hasRoom = hasRoom;
        sampleBytes = (int) Math.min(sizes.of(Size.SAMPLE_BYTES), settings.heapBytes() / HEAP_PARTS);
    }

    /** Returns how many commits its copies of a leader have made. */
    public long commits() {
        return playedCommits.get();
    }

    @Override
    public int bookSample() {
        long due = nextSampleAtMicros.get();
        if (loop.nowMicros() < due || !mayPlay() || !nextSampleAtMicros.compareAndSet(due, inTicks(PATIENCE_TICKS))) {
            return 0;
        }
        loop.execute(this::dropArrived);
        return sampleBytes;
    }

    @Override
    public void take(int group, int leader, ToGroup.Traffic piece) {
        loop.execute(() -> {
            if (isPlaying) {
                return;
            }
            if (arrivedBytes < sampleBytes) {
                arrived.addAll(piece.messages());
                piece.messages()
                        .forEach(heard -> arrivedBytes += heard.message().length());
            }
            if (piece.isLast() && !arrived.isEmpty()) {
                play(new Sample(group, leader, arrived));
                dropArrived();
            }
        });
    }

    @Override
    public void standAside() {
        asideUntilMicros = inTicks(ASIDE_TICKS);
    }

    private boolean mayPlay() {
        return loop.nowMicros() >= asideUntilMicros && hasRoom.getAsBoolean();
    }

    private void dropArrived() {
        arrived.clear();
        arrivedBytes = 0;
    }

    private void play(Sample sample) {
        isPlaying = true;
        nextSampleAtMicros.set(Long.MAX_VALUE);
        boolean isWarm = playedAttempts >= stage.sizes.of(Size.WARMING_ATTEMPTS);
        new ToyGroup(stage, sample, isWarm ? PLAYS_WHEN_WARM : PLAYS_WHILE_COLD, new ToyGroup.Director() {
                    @Override
                    public boolean mayPlay() {
                        return Shadow.this.mayPlay();
                    }

                    @Override
                    public void onEnd(int plays, long commits) {
                        playedAttempts += (long) plays * sample.attempts();
                        playedCommits.addAndGet(commits);
                        isPlaying = false;
                        nextSampleAtMicros.set(inTicks(isWarm ? WARM_PAUSE_TICKS : 0));
                    }
                })
                .start();
    }

    private long inTicks(int ticks) {
        return loop.nowMicros() + stage.settings.silence().microsOf(ticks);
    }
}
