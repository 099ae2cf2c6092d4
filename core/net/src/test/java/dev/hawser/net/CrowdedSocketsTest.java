package dev.hawser.net;

import static dev.hawser.net.CrowdedSockets.LEAST_SOCKETS;
import static dev.hawser.net.CrowdedSockets.NAP_NANOS;
import static dev.hawser.net.CrowdedSockets.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.unix.FileDescriptor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/** Runs a loop's sockets on a clock and a kernel of the test's own. */
class CrowdedSocketsTest {
    private static final long SECOND = 1_000_000_000;
    private static final long READ_NANOS = 50_000;
    private static final int PER_PASS = 4;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Stream> streams = new ArrayList<>();
    private long now = SECOND;
    private int sleeps;
    private final Kernel urgentSet = new Kernel();
    private final CrowdedSockets sockets = new CrowdedSockets(new Kernel(), urgentSet, PER_PASS, () -> now);

    @Test
    void aCrowdIsReadOnceInEachNap() throws Exception {
        open(80, 30);
        runForASecond();

        assertThat(sleeps).isLessThanOrEqualTo((int) (SECOND / NAP_NANOS));
        assertThat(most(stream -> stream.longestWait)).isLessThan(2 * NAP_NANOS);
        assertThat(streams).allMatch(stream -> stream.reads > 10);
    }

    @Test
    void aFewBusySocketsAreReadAtOnce() throws Exception {
        open(LEAST_SOCKETS - 1, 100);
        runForASecond();

        assertThat(most(stream -> stream.longestWait)).isLessThan(NAP_NANOS / 4);
    }

    @Test
    void aCrowdThatFallsSilentLetsTheLoopSleep() throws Exception {
        open(80, 30);
        runForASecond();
        streams.forEach(stream -> stream.arrivals.clear());
        runForASecond();

        assertThat(sleeps).isLessThanOrEqualTo(1);
    }

    @Test
    void anUrgentSocketEndsANapAndPassesABurst() throws Exception {
        open(80, 30);
        for (long at = now; at < now + 2 * SECOND; at += SECOND / 50) {
            for (Stream stream : streams) {
                stream.arrivals.add(at);
            }
        }
        Stream holder = open(1, 200);
        sockets.setUrgent(holder, true);
        runForASecond();

        assertThat(holder.longestWait).isLessThanOrEqualTo(PER_PASS * READ_NANOS);
        assertThat(holder.wasUrgent).isTrue();

        sockets.setUrgent(holder, false);
        holder.arrivals.add(now + SECOND / 2);
        runForASecond();
        assertThat(urgentSet.entries).isEmpty();
    }

    @Test
    void anUrgentSocketThatNeverRunsDryDoesNotStarveTheOthers() throws Exception {
        open(80, 30);
        Stream flood = open(1, 100_000);
        sockets.setUrgent(flood, true);
        runForASecond();

        assertThat(most(stream -> stream.longestWait)).isLessThan(2 * NAP_NANOS);
    }

    private long most(ToLongFunction<Stream> figure) {
        return streams.stream().mapToLong(figure).max().orElseThrow();
    }

    private Stream open(int count, int packetsPerSecond) throws Exception {
        for (int i = 0; i < count; i++) {
            var stream = new Stream(streams.size());
            for (long at = now; at < now + 2 * SECOND; ) {
                at += (long) (random.nextExponential() * SECOND / packetsPerSecond);
                stream.arrivals.add(at);
            }
            streams.add(stream);
            sockets.register(stream);
        }
        return streams.get(streams.size() - 1);
    }

    /** Counts only once the loop has had the time to see what it has to do with. */
    private void runForASecond() {
        runUntil(now + 3 * WINDOW_NANOS);
        sleeps = 0;
        streams.forEach(stream -> stream.longestWait = 0);
        runUntil(now + SECOND);
    }

    private void runUntil(long end) {
        var idle = new IoHandlerContext() {
            @Override
            public boolean canBlock() {
                return true;
            }

            @Override
            public long delayNanos(long unused) {
                return end - now;
            }

            @Override
            public long deadlineNanos() {
                return end;
            }
        };
        for (int passes = 0; now < end; passes++) {
            assertThat(passes).as("passes, which take no time").isLessThan(100_000);
            sockets.run(idle);
        }
    }

    private final class Stream implements EpollIoHandle {
        final TreeSet<Long> arrivals = new TreeSet<>();
        final FileDescriptor fd;
        long longestWait;
        int reads;
        boolean wasUrgent;

        Stream(int number) {
            fd = new FileDescriptor(number);
        }

        long nextArrival() {
            return arrivals.isEmpty() ? Long.MAX_VALUE : arrivals.first();
        }

        @Override
        public void handle(IoRegistration registration, IoEvent event) {
            longestWait = Math.max(longestWait, now - nextArrival());
            arrivals.headSet(now, true).clear();
            wasUrgent = sockets.isReadingUrgent();
            reads++;
            now += READ_NANOS;
        }

        @Override
        public FileDescriptor fd() {
            return fd;
        }

        @Override
        public void close() {}
    }

    private final class Kernel implements IoHandler {
        final List<Entry> entries = new ArrayList<>();

        @Override
        public int run(IoHandlerContext context) {
            long first = entries.stream().mapToLong(Entry::nextArrival).min().orElse(Long.MAX_VALUE);
            if (first > now && context.canBlock()) {
                now = Math.min(first, now + context.delayNanos(now));
                sleeps++;
            }
            List<Entry> ready = entries.stream()
                    .filter(entry -> entry.nextArrival() <= now)
                    .sorted(Comparator.comparingLong(Entry::nextArrival))
                    .limit(PER_PASS)
                    .toList();
            ready.forEach(entry -> entry.handle.handle(entry, new IoEvent() {}));
            return ready.size();
        }

        @Override
        public IoRegistration register(IoHandle handle) {
            var entry = new Entry((EpollIoHandle) handle);
            entries.add(entry);
            return entry;
        }

        @Override
        public void wakeup() {}

        @Override
        public boolean isCompatible(Class<? extends IoHandle> type) {
            return true;
        }

        private final class Entry implements IoRegistration {
            final EpollIoHandle handle;

            Entry(EpollIoHandle handle) {
                this.handle = handle;
            }

            long nextArrival() {
                return streams.get(handle.fd().intValue()).nextArrival();
            }

            @Override
            @SuppressWarnings("TypeParameterUnusedInFormals")
            public <T> T attachment() {
                throw new UnsupportedOperationException();
            }

            @Override
            public long submit(IoOps ops) {
                return 0;
            }

            @Override
            public boolean isValid() {
                return entries.contains(this);
            }

            @Override
            public boolean cancel() {
                return entries.remove(this);
            }
        }
    }
}
