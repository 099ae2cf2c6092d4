package dev.hawser.server.host.mesh;

import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.net.NettyLoop;
import dev.hawser.replication.world.Mesh;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** An open mailbox, with the bounded queue of messages that come from other loops. */
final class Inbox {
    private static final int BYTES_PER_QUEUED_TASK = 64;

    private final Loop loop;
    private final int loopIndex;
    private final Mesh.Receiver receiver;
    private final AtomicLong queuedBytes = new AtomicLong();
    private volatile boolean closed;

    /** Makes an inbox. The index is negative if the loop serves no sockets. */
    Inbox(Loop loop, int loopIndex, Mesh.Receiver receiver) {
        this.loop = loop;
        this.loopIndex = loopIndex;
        this.receiver = receiver;
    }

    long queuedBytes() {
        return queuedBytes.get();
    }

    int loopIndex() {
        return loopIndex;
    }

    /** Hands a message over within the call, which must be on the inbox's loop. */
    void deliver(int from, byte[] message, Consumer<MalformedException> onMalformed) {
        try {
            if (!closed) {
                receiver.receive(from, message);
            }
        } catch (MalformedException malformed) {
            onMalformed.accept(malformed);
        }
    }

    /** Queues a message from any thread, and tells whether it fitted. */
    boolean post(int from, byte[] message, Consumer<MalformedException> onMalformed) {
        return post(loop, from, message, onMalformed);
    }

    /** Does the same, but lets the message pass those of other servers. */
    boolean postFirst(int from, byte[] message, Consumer<MalformedException> onMalformed) {
        return post(loop::executeFirst, from, message, onMalformed);
    }

    /** Queues a message, but lets the inbox's loop sleep on until {@link #wake}. */
    boolean postUnhurried(int from, byte[] message, Consumer<MalformedException> onMalformed) {
        return post(((NettyLoop) loop)::executeWhenAwake, from, message, onMalformed);
    }

    void wake() {
        if (queuedBytes.get() > 0) {
            loop.execute(() -> {});
        }
    }

    private boolean post(Executor way, int from, byte[] message, Consumer<MalformedException> onMalformed) {
        long bytes = BYTES_PER_QUEUED_TASK + (long) message.length;
        if (queuedBytes.addAndGet(bytes) > NettyMesh.MAX_QUEUED_BYTES) {
            queuedBytes.addAndGet(-bytes);
            return false;
        }
        way.execute(() -> {
            queuedBytes.addAndGet(-bytes);
            deliver(from, message, onMalformed);
        });
        return true;
    }

    void close() {
        closed = true;
    }
}
