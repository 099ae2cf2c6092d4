package dev.hawser.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Timer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class NettyLoopTest {
    private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    private final NettyLoop loop = new NettyLoop("test", events::add);

    @AfterEach
    void close() {
        loop.close();
    }

    @Test
    void failuresOfTasksAndTimersReachTheHandler() throws Exception {
        var failure = new AssertionError("broken");
        Runnable failing = () -> {
            throw failure;
        };
        loop.execute(failing);
        loop.schedule(100, failing);

        assertThat(List.of(events.take(), events.take())).containsOnly(failure);
    }

    @Test
    void aTimerCancelledInTheTurnThatItIsDueDoesNotRun() throws Exception {
        loop.execute(() -> {
            var timers = new ArrayList<Timer>();
            loop.schedule(0, () -> timers.get(0).cancel());
            timers.add(loop.schedule(0, () -> events.add("cancelled")));
            loop.schedule(1_000, () -> events.add("later"));
        });

        assertThat(events.take()).isEqualTo("later");
    }

    @Test
    void whatComesDuringANapWaitsForTheNextPeriod() throws Exception {
        long periodMicros = 200_000;
        var naps = new LinkedBlockingQueue<Long>();
        loop.execute(() -> loop.napWhile(periodMicros, () -> naps.add(loop.nowMicros() / periodMicros)));
        long period = naps.take();
        loop.execute(() -> events.add(loop.nowMicros() / periodMicros));

        assertThat((Long) events.take()).isGreaterThan(period);
    }

    @Test
    void endlessWorkStarvesNeitherTimersNorClosing() throws Exception {
        loop.execute(this::workForever);
        loop.schedule(1_000, () -> events.add("timer"));

        assertThat(events.take()).isEqualTo("timer");
        loop.close();
        assertThat(loop.eventLoop().isTerminated()).isTrue();
    }

    @Test
    void aFlushIsNotPutOffByAPassThatHasRunOutOfTime() throws Exception {
        loop.execute(() -> {
            loop.schedule(0, () -> events.add("next pass"));
            loop.executeFlush(() -> events.add("flush"));
            for (long end = loop.nowMicros() + 1_000; loop.nowMicros() < end; ) {
                Thread.onSpinWait();
            }
        });

        assertThat(List.of(events.take(), events.take())).containsExactly("flush", "next pass");
    }

    @Test
    void tasksThatGoFirstPassTheOthersInTheirOwnOrder() throws Exception {
        loop.execute(() -> {
            loop.execute(() -> events.add("ordinary"));
            loop.executeFirst(() -> events.add("first"));
            loop.executeFirst(() -> events.add("second"));
        });

        assertThat(List.of(events.take(), events.take(), events.take())).containsExactly("first", "second", "ordinary");
    }

    @Test
    void endlessWorkThatGoesFirstStarvesNoOtherTask() throws Exception {
        loop.executeFirst(this::workFirstForever);
        loop.schedule(1_000, () -> events.add("timer"));

        assertThat(events.take()).isEqualTo("timer");
    }

    @Test
    void manyClientsShareAFewLoopsThatEndWithTheLastClient() throws Exception {
        List<NettyLoop> leased =
                Stream.generate(ClientLoops::acquire).limit(200).toList();
        assertThat(new HashSet<>(leased)).hasSizeBetween(2, 8);

        leased.forEach(ClientLoops::release);
        assertThat(leased.get(0).eventLoop().awaitTermination(20, TimeUnit.SECONDS))
                .isTrue();
    }

    private void workFirstForever() {
        loop.executeFirst(this::workFirstForever);
    }

    private void workForever() {
        loop.execute(this::workForever);
    }
}
