package dev.hawser.client;

import dev.hawser.Lease;
import dev.hawser.LeaseLostException;
import dev.hawser.ReadContext;
import dev.hawser.Transaction;
import dev.hawser.client.mapping.StoredRef;
import dev.hawser.client.raw.Raw;
import dev.hawser.client.raw.ShareReader;
import dev.hawser.client.threads.Inbox;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.values.LeaseNote;
import dev.hawser.kernel.wire.ToGateway;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Makes a client's leases, and keeps the open ones alive. */
final class Leases {
    private static final int WORDS_PER_TTL = 8;

    private final Loop loop;
    private final Inbox inbox;
    private final Consumer<ToGateway> send;
    private final LongSupplier tokens;
    private final Set<Open<?>> open = new LinkedHashSet<>();

    Leases(Loop loop, Inbox inbox, Consumer<ToGateway> send, LongSupplier tokens) {
        this.loop = loop;
        this.inbox = inbox;
        this.send = send;
        this.tokens = tokens;
    }

    /** Any thread may call it. */
    <V> Lease<V> on(StoredRef<V> entry, Duration timeToLive) {
        if (timeToLive.compareTo(Duration.ofMillis(LeaseNote.MIN_TTL_MILLIS)) < 0
                || timeToLive.compareTo(Duration.ofMillis(LeaseNote.MAX_TTL_MILLIS)) > 0) {
            throw new IllegalArgumentException(
                    "A lease's time to live is from 2 seconds to a day, not " + timeToLive + ".");
        }
        if (entry.storedKey().length() > LeaseNote.MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException(
                    "A lease's key takes at most " + LeaseNote.MAX_ENTRY_BYTES + " bytes with its map's name.");
        }
        var lease = new Open<>(entry, new LeaseNote(entry.storedKey(), tokens.getAsLong(), timeToLive.toMillis()));
        inbox.post(() -> open.add(lease));
        return lease;
    }

    void onTick() {
        for (Open<?> lease : open) {
            if (loop.nowMicros() >= lease.dueAtMicros) {
                lease.tell(false);
            }
        }
    }

    void onWelcome() {
        open.forEach(lease -> lease.tell(false));
    }

    void closeAll() {
        open.forEach(lease -> lease.tell(true));
        open.clear();
    }

    private final class Open<V> implements Lease<V> {
        private final StoredRef<V> entry;
        private final LeaseNote note;
        private long dueAtMicros = Long.MIN_VALUE;
        private volatile boolean closed;

        Open(StoredRef<V> entry, LeaseNote note) {
            this.entry = entry;
            this.note = note;
        }

        @Override
        public boolean tryAcquire(Transaction tx, V value) {
            if (closed) {
                throw new IllegalStateException("The lease on " + entry + " has been closed.");
            }
            if (!isHeld(tx)) {
                if (share(tx).get(note.entry()) != null) {
                    return false;
                }
                Raw.writer(tx, entry.target().asRemote()).write(new Change.Put(note.key(), note.object()));
            }
            entry.set(tx, value);
            return true;
        }

        @Override
        public boolean isHeld(ReadContext context) {
            ShareReader share = share(context);
            return share.get(note.entry()) != null && Arrays.equals(share.get(note.key()), note.object());
        }

        @Override
        public void require(Transaction tx) {
            if (closed || !isHeld(tx)) {
                throw new LeaseLostException("The lease on " + entry + " has ended, or was never acquired.");
            }
        }

        @Override
        public void close() {
            closed = true;
            inbox.post(() -> {
                if (open.remove(this)) {
                    tell(true);
                }
            });
        }

        private ShareReader share(ReadContext context) {
            return Raw.reader(context, entry.target().asRemote());
        }

        private void tell(boolean ends) {
            dueAtMicros = loop.nowMicros() + Micros.ofMillis(note.ttlMillis()) / WORDS_PER_TTL;
            send.accept(new ToGateway.KeepLease(entry.share(), note.token(), ends));
        }
    }
}
