package dev.hawser.client;

import dev.hawser.Lease;
import dev.hawser.LeaseLostException;
import dev.hawser.ReadContext;
import dev.hawser.Transaction;
import dev.hawser.UnavailableException;
import dev.hawser.client.mapping.StoredRef;
import dev.hawser.client.raw.Raw;
import dev.hawser.client.raw.ShareReader;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.client.remote.Fetcher;
import dev.hawser.client.threads.Inbox;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.values.LeaseNote;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes a client's leases, keeps the open ones alive, and repeats the end of a closed one until its note has gone. */
final class Leases {
    private static final int WORDS_PER_TTL = 8;
    private static final long CHECK_AFTER_MICROS = Micros.ofSeconds(1);
    private static final int MOST_CHECKS_AT_ONCE = 1_024;

    private final Loop loop;
    private final Inbox inbox;
    private final Consumer<ToGateway> send;
    private final Fetcher.Sender fetcher;
    private final LongSupplier tokens;
    private final Set<Open<?>> open = new LinkedHashSet<>();

    /** The closed leases that await a look at their notes, in the order in which that is due. */
    private final Queue<Open<?>> closing = new ArrayDeque<>();

    private final Set<Open<?>> beingChecked = new LinkedHashSet<>();

    Leases(Loop loop, Inbox inbox, Consumer<ToGateway> send, Fetcher.Sender fetcher, LongSupplier tokens) {
        this.fetcher = fetcher;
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
        inbox.post(() -> {
            open.add(lease);
            lease.keep();
        });
        return lease;
    }

    void onTick() {
        for (Open<?> lease : open) {
            if (loop.nowMicros() >= lease.dueAtMicros) {
                lease.keep();
            }
        }
        while (!closing.isEmpty()
                && loop.nowMicros() >= closing.element().dueAtMicros
                && beingChecked.size() < MOST_CHECKS_AT_ONCE) {
            closing.remove().checkEnd();
        }
    }

    void onWelcome() {
        open.forEach(Open::keep);
        repeatEnds();
    }

    /** Returns the words that end all the leases which the cluster may still keep for this client. */
    List<ToGateway> closeAll() {
        List<ToGateway> ends = Stream.of(open, closing, beingChecked)
                .flatMap(Collection::stream)
                .map(lease -> lease.word(true))
                .toList();
        open.clear();
        return ends;
    }

    private void repeatEnds() {
        closing.forEach(lease -> lease.tell(true));
        beingChecked.forEach(lease -> lease.tell(true));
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
            boolean isOwn = share.get(note.entry()) != null
                    && Arrays.equals(share.get(note.key()), note.object())
                    && !(share instanceof ShareWriter writer && writer.endsLease(note));
            if (isOwn && context instanceof Transaction tx) {
                showToken(Raw.writer(tx, entry.target().asRemote()));
            }
            return isOwn;
        }

        /** The leader ends the lease with any write of its entry that comes without the token. */
        private void showToken(ShareWriter share) {
            if (share.writesTo(note.key()).isEmpty()) {
                share.guardOnce(new Guard.Matches(note.key(), note.object()));
            }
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
                    end();
                }
            });
        }

        private ShareReader share(ReadContext context) {
            return entry.reader(context);
        }

        private void keep() {
            dueAtMicros = loop.nowMicros() + Micros.ofMillis(note.ttlMillis()) / WORDS_PER_TTL;
            tell(false);
        }

        private void end() {
            dueAtMicros = loop.nowMicros() + CHECK_AFTER_MICROS;
            closing.add(this);
            tell(true);
        }

        private void checkEnd() {
            beingChecked.add(this);
            var unused = fetcher.fetch(entry.share(), entry.target().generation(), 0, true, Selection.of(note.key()))
                    .whenComplete((found, failure) -> inbox.post(() -> onChecked(found, failure)));
        }

        /** Any other failure than an outage means that the share, or the right to it, has gone. */
        private void onChecked(ToProcess.@Nullable Fetched found, @Nullable Throwable failure) {
            beingChecked.remove(this);
            if (found == null
                    ? failure instanceof UnavailableException
                    : isOwnNote(found.extract().objects())) {
                end();
            }
        }

        private boolean isOwnNote(Slice fetched) {
            return fetched.length() > 0
                    && Arrays.equals(Change.read(fetched.reader()).applyTo(null), note.object());
        }

        private void tell(boolean ends) {
            send.accept(word(ends));
        }

        private ToGateway word(boolean ends) {
            return new ToGateway.KeepLease(entry.share(), note.token(), ends);
        }
    }
}
