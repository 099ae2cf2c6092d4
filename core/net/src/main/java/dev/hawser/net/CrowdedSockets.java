package dev.hawser.net;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The sockets of a client's loop, which many connections may share (journal/decisions/client/napping-loops.md).
 *
 * <p>The loop is <i>crowded</i> while many of them are in use and packets come more often than naps would. Waking for each packet then
 * costs more than reading it, and the few that a queue of callers waits for stand behind the rest. So a crowded loop <i>naps</i>: it sleeps
 * on a second set of sockets, which has only the <i>urgent</i> ones, and looks at the others when the nap is over. It also looks at the
 * urgent ones first in each pass. Timers wait for a nap's end, and tasks end it.
 */
final class CrowdedSockets implements IoHandler {
    static final long NAP_NANOS = 2_000_000;

    /** Sockets and reads are counted for so long. */
    static final long WINDOW_NANOS = 100_000_000;

    /** A few callers that each await their answer would only be slowed down. */
    static final int LEAST_SOCKETS = 16;

    private static final IoHandlerContext NO_WAIT = new Nap(null, 0, 0);

    private final IoHandler all;
    private final IoHandler urgent;
    private final int socketsPerPass;
    private final LongSupplier clock;
    private final IdentityHashMap<IoHandle, Socket> byChannel = new IdentityHashMap<>();

    /** Those whose urgency may differ from what the second set has. It is only brought up to date for a crowd. */
    private final Queue<Socket> changed = new ArrayDeque<>();

    private int urgentSockets;
    private long windowStartNanos;
    private int socketsInWindow;
    private int readsInWindow;
    private int readsInPass;
    private boolean isDrained;
    private boolean wasLastPassUrgent;
    private boolean isReadingUrgent;
    private long wokeAtNanos;
    private volatile boolean isCrowded;
    private volatile boolean isNapping;

    /** Takes two handlers of native sockets, which each read at most so many in a pass. */
    CrowdedSockets(IoHandler all, IoHandler urgent, int socketsPerPass, LongSupplier clock) {
        this.all = all;
        this.urgent = urgent;
        this.socketsPerPass = socketsPerPass;
        this.clock = clock;
        windowStartNanos = clock.getAsLong();
    }

    /** Any thread may ask. */
    boolean isCrowded() {
        return isCrowded;
    }

    /** Tells whether the loop will wake by itself within a nap. Any thread may ask. */
    boolean isNapping() {
        return isNapping;
    }

    /** Tells whether the message that the loop is handling has come by an urgent socket. */
    boolean isReadingUrgent() {
        return isReadingUrgent;
    }

    void setUrgent(IoHandle channel, boolean isUrgent) {
        Socket socket = byChannel.get(channel);
        if (socket != null) {
            socket.isUrgent = isUrgent;
            if (!socket.isChanged) {
                socket.isChanged = true;
                changed.add(socket);
            }
        }
    }

    @Override
    public int run(IoHandlerContext context) {
        long nowNanos = clock.getAsLong();
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            endWindow(nowNanos);
        }
        if (!isCrowded) {
            return all.run(context);
        }
        updateUrgentSet();
        long napLeftNanos = wokeAtNanos + NAP_NANOS - nowNanos;
        boolean mayNap = napLeftNanos > 0;
        readsInPass = 0;
        if (mayNap && isDrained && context.canBlock()) {
            nap(context, nowNanos, napLeftNanos);
        } else if (urgentSockets > 0 && !wasLastPassUrgent) {
            urgent.run(NO_WAIT);
        }
        // What these have set off must not wait for the others, nor may they starve those.
        wasLastPassUrgent = readsInPass > 0;
        if (wasLastPassUrgent) {
            isDrained = false;
            return readsInPass;
        }
        boolean maySleep = !mayNap && isDrained && context.canBlock();
        int ready = all.run(maySleep ? context : NO_WAIT);
        isDrained = ready < socketsPerPass;
        if (maySleep) {
            wokeAtNanos = clock.getAsLong();
        }
        return ready;
    }

    private void nap(IoHandlerContext context, long nowNanos, long nanos) {
        isNapping = true;
        try {
            urgent.run(new Nap(context, nowNanos + nanos, nanos));
        } finally {
            isNapping = false;
        }
        wokeAtNanos = clock.getAsLong();
    }

    private void endWindow(long nowNanos) {
        isCrowded = socketsInWindow >= LEAST_SOCKETS && readsInWindow * NAP_NANOS >= nowNanos - windowStartNanos;
        windowStartNanos = nowNanos;
        socketsInWindow = 0;
        readsInWindow = 0;
    }

    private void updateUrgentSet() {
        for (Socket socket = changed.poll(); socket != null; socket = changed.poll()) {
            socket.isChanged = false;
            if (!socket.isUrgent) {
                socket.leaveUrgentSet();
            } else if (socket.inUrgentSet == null && socket.fd().isOpen()) {
                socket.joinUrgentSet();
            }
        }
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        var socket = new Socket((EpollIoHandle) handle);
        IoRegistration registration = all.register(socket);
        socket.registration = registration;
        byChannel.put(handle, socket);
        return registration;
    }

    @Override
    public void initialize() {
        all.initialize();
        urgent.initialize();
    }

    @Override
    public void prepareToDestroy() {
        isCrowded = false;
        all.prepareToDestroy();
        urgent.prepareToDestroy();
    }

    @Override
    public void destroy() {
        try {
            all.destroy();
        } finally {
            urgent.destroy();
        }
    }

    /** Each of the two does nothing unless the loop sleeps in it. */
    @Override
    public void wakeup() {
        all.wakeup();
        urgent.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return all.isCompatible(handleType);
    }

    /** Lets a handler sleep for so long, unless the loop has work. */
    private record Nap(@Nullable IoHandlerContext loop, long deadlineNanos, long nanos) implements IoHandlerContext {
        @Override
        public boolean canBlock() {
            return loop != null && loop.canBlock();
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
            return nanos;
        }
    }

    /** Stands between a channel and the set of all sockets. */
    private final class Socket implements EpollIoHandle {
        private final EpollIoHandle channel;
        private @Nullable IoRegistration registration;
        private @Nullable IoRegistration inUrgentSet;
        private long readInWindow;
        private boolean isUrgent;
        private boolean isChanged;

        Socket(EpollIoHandle channel) {
            this.channel = channel;
        }

        @Override
        public FileDescriptor fd() {
            return channel.fd();
        }

        @Override
        public void handle(IoRegistration of, IoEvent event) {
            if (readInWindow != windowStartNanos) {
                readInWindow = windowStartNanos;
                socketsInWindow++;
            }
            readsInWindow++;
            readsInPass++;
            isReadingUrgent = isUrgent;
            try {
                channel.handle(of, event);
            } finally {
                isReadingUrgent = false;
            }
        }

        void joinUrgentSet() {
            try {
                inUrgentSet = urgent.register(new Twin(this));
                urgentSockets++;
                inUrgentSet.submit(EpollIoOps.EPOLLIN);
            } catch (Exception noRoom) {
                // It is read with the others.
                leaveUrgentSet();
            }
        }

        void leaveUrgentSet() {
            if (inUrgentSet != null) {
                inUrgentSet.cancel();
                inUrgentSet = null;
                urgentSockets--;
            }
        }

        @Override
        public void registered() {
            channel.registered();
        }

        @Override
        public void unregistered() {
            isUrgent = false;
            leaveUrgentSet();
            changed.remove(this);
            byChannel.remove(channel);
            channel.unregistered();
        }

        @Override
        public void close() throws Exception {
            channel.close();
        }
    }

    /** Stands for a socket in the urgent set, which does not own it. */
    private record Twin(Socket socket) implements EpollIoHandle {
        @Override
        public FileDescriptor fd() {
            return socket.fd();
        }

        @Override
        public void handle(IoRegistration unused, IoEvent event) {
            IoRegistration own = socket.registration;
            if (own != null && own.isValid()) {
                socket.handle(own, event);
            }
        }

        @Override
        public void close() {}
    }
}
