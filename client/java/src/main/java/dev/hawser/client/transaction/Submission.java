package dev.hawser.client.transaction;

import dev.hawser.RefusalReason;
import dev.hawser.client.raw.KeyNames;
import dev.hawser.client.raw.OtherForms;
import dev.hawser.client.raw.ReturnedFields;
import dev.hawser.client.safety.WriteMarks;
import dev.hawser.client.safety.WriteOrder;
import dev.hawser.client.view.ShareHandle;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Found;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.compute.Program;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.wire.ToGateway;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A finished run, ready to send. It is made on the body's thread, so that the loop has little left to do. */
final class Submission {
    private static final Comparator<Draft.Touch> BY_SHARE = Comparator.comparingInt(touch -> touch.share.id());

    // These only size the first array for the message.
    private static final int HEAD_BYTES = 128;
    private static final int USUAL_BYTES_PER_ITEM = 24;

    /** Small messages are written here, and copied out. It is a plain array, so that an application's thread pins none of our classes. */
    private static final ThreadLocal<byte @Nullable []> SCRATCH = new ThreadLocal<>();

    private static final int MOST_SCRATCH_BYTES = 8 << 10;

    // These change only if it becomes a link of a chain, just before it is sent.
    Attempt attempt;
    byte[] message;

    private final String label;
    private final List<Integer> groups;
    final List<ReturnedFields> results;

    // The loop asks for these often, and would else wait for memory that another core wrote.
    final int number;
    final int bytes;
    final boolean writes;

    final List<ShareHandle> shares = new ArrayList<>(2);

    /** The single keys that it uses, by how. */
    final List<ShareKey> readAndWritten = new ArrayList<>(4);

    /** Those of them that held an object. */
    final List<ShareKey> foundAndWritten = new ArrayList<>(4);

    final List<ShareKey> onlyRead = new ArrayList<>(0);
    private final List<ShareKey> onlyWritten = new ArrayList<>(0);

    /** The hashes of the keys that it reads and writes, then of those that it only writes, then of those that it only reads. */
    final long[] lineHashes;

    final int firstOnlyWritten;
    final int firstOnlyRead;

    /** Whether the {@link #lineHashes} stand for all that it uses, as it has no range, guard or change to an order. */
    boolean usesOnlySingleKeys = true;

    /** It is empty unless they were asked for. */
    final WriteMarks marks;

    private final boolean touchesNothing;

    /** The conditions that its guards stand for. Any other guard means just what the leader checks. */
    private Map<ShareKey, Predicate<byte[]>> conditions = Map.of();

    /** Whether it has a guard that is false if its reads are current. */
    private boolean hasFalseGuard;

    private int computedUpdates;

    /** Seals a draft, or only its reads, or throws {@link Unsendable}. It declares its types and known fields if the cluster can read those. */
    Submission(
            Draft draft,
            boolean onlyReads,
            boolean declares,
            boolean namesKnownFields,
            String label,
            TxId id,
            int number,
            long rank,
            Acknowledgement acknowledgement,
            boolean isOrdered) {
        marks = isOrdered ? new WriteMarks() : WriteMarks.NONE;
        List<Draft.Touch> touches = new ArrayList<>(draft.touches());
        touches.sort(BY_SHARE);
        results = draft.scope().results();
        List<Part> parts = new ArrayList<>(touches.size());
        long fieldBytes = 0;
        for (Draft.Touch touch : touches) {
            List<Guard> removals = onlyReads ? List.of() : touch.writer.guardRemovals(namesKnownFields);
            Part whole = withGuards(touch.writer.toPart(touch.share.id()), removals);
            Part part = onlyReads
                    ? new Part(whole.share(), whole.reads(), List.of(), List.of())
                    : declares ? withGuards(whole, touch.writer.declarations()) : whole;
            if (!part.isEmpty()) {
                fieldBytes += check(touch.share, part);
                parts.add(part);
                shares.add(touch.share);
                noteKeys(touch, part);
                if (isOrdered) {
                    marks.add(
                            touch.share.name(),
                            part,
                            touch.writer::hasRead,
                            touch.writer::hasFound,
                            KeyNames.KEYS::contains);
                }
            }
        }
        if (isOrdered) {
            marks.sealed();
        }
        attempt = new Attempt(id, number, rank, draft.snapshotTime(), acknowledgement, parts, 0);
        // The list of groups is counted always, so that what fits does not depend on whether a share has moved.
        int items = attempt.itemCount() + shares.size();
        if (items > Attempt.MAX_ITEMS) {
            throw new Unsendable(
                    RefusalReason.TOO_LARGE,
                    "It has %,d reads and writes, with two for each share, and the limit is %,d. Split the work into several transactions."
                            .formatted(items, Attempt.MAX_ITEMS));
        }
        ByteWriter out =
                writerFor(HEAD_BYTES + USUAL_BYTES_PER_ITEM * items + (int) Math.min(fieldBytes, Attempt.MAX_BYTES));
        groups = groupsOfMovedShares();
        new ToGateway.Submit(attempt, groups, label).write(out);
        if (out.size() > Attempt.MAX_BYTES) {
            throw new Unsendable(
                    RefusalReason.TOO_LARGE,
                    "It has %,d bytes of reads and writes, and the limit is %,d. Split the work into several transactions."
                            .formatted(out.size(), Attempt.MAX_BYTES));
        }
        message = out.takeArray();
        this.number = number;
        this.label = label;
        bytes = message.length;
        writes = !attempt.writesNothing();
        touchesNothing = shares.isEmpty();
        firstOnlyWritten = readAndWritten.size();
        firstOnlyRead = firstOnlyWritten + onlyWritten.size();
        lineHashes = new long[firstOnlyRead + onlyRead.size()];
        for (int i = 0; i < lineHashes.length; i++) {
            lineHashes[i] = keyAt(i).hash;
        }
    }

    /** Tells whether it would stay within the limits with a guard more for each of its marks. */
    boolean hasRoomForLinks(int mostBytes) {
        int most = marks.names().size();
        return bytes + (long) most * Guard.Follows.MAX_BYTES <= mostBytes
                && attempt.itemCount() + shares.size() + most <= Attempt.MAX_ITEMS;
    }

    void add(Set<WriteOrder.Link> links) {
        List<Part> parts = new ArrayList<>(attempt.parts());
        for (int i = 0; i < parts.size(); i++) {
            String share = shares.get(i).name();
            parts.set(
                    i,
                    withGuards(
                            parts.get(i),
                            links.stream()
                                    .filter(link -> link.share().equals(share))
                                    .map(WriteOrder.Link::guard)
                                    .toList()));
        }
        attempt = attempt.withParts(parts);
        var out = new ByteWriter(bytes + links.size() * Guard.Follows.MAX_BYTES);
        new ToGateway.Submit(attempt, groups, label).write(out);
        message = out.takeArray();
    }

    private static ByteWriter writerFor(int bytes) {
        if (bytes > MOST_SCRATCH_BYTES) {
            return new ByteWriter(bytes);
        }
        byte[] scratch = SCRATCH.get();
        if (scratch == null || scratch.length < bytes) {
            scratch = new byte[bytes];
            SCRATCH.set(scratch);
        }
        return ByteWriter.on(scratch);
    }

    private static Part withGuards(Part part, Collection<? extends Guard> more) {
        return more.isEmpty()
                ? part
                : new Part(
                        part.share(),
                        part.reads(),
                        Stream.concat(part.guards().stream(), more.stream()).toList(),
                        part.writes());
    }

    /** Tells whether a turn for it would claim the key. */
    boolean uses(ShareKey target) {
        if (!usesOnlySingleKeys) {
            return Claim.of(attempt).stream()
                    .anyMatch(claim ->
                            claim.share() == target.share.id() && claim.span().contains(target.key));
        }
        for (long hash : lineHashes) {
            if (hash == target.hash) {
                return true;
            }
        }
        return false;
    }

    /** Returns the key that has this place among the {@link #lineHashes}. */
    ShareKey keyAt(int index) {
        if (index < firstOnlyWritten) {
            return readAndWritten.get(index);
        }
        return index < firstOnlyRead ? onlyWritten.get(index - firstOnlyWritten) : onlyRead.get(index - firstOnlyRead);
    }

    /** Returns the key at which a guard or a bound must have failed, or null if several have one. */
    @Nullable
    ShareKey soleKeyThatMayFail() {
        Set<ShareKey> keys = new HashSet<>();
        for (int i = 0; i < shares.size(); i++) {
            ShareHandle share = shares.get(i);
            Part part = attempt.parts().get(i);
            part.guards().stream()
                    .filter(guard -> !(guard instanceof Guard.Declaration || guard instanceof Guard.Follows))
                    .forEach(guard -> keys.add(new ShareKey(share, guard.key())));
            part.writes().stream()
                    .filter(write -> write instanceof Write.Compute || write instanceof Change.Add)
                    .forEach(write -> keys.add(new ShareKey(share, write.key())));
        }
        return keys.size() == 1 ? keys.iterator().next() : null;
    }

    /** Judges a guard that a leader has denied for its bytes. Returns null if it is false, and otherwise what the next run should expect. */
    @Nullable
    OtherForms formsToTryAfter(OtherForms tried, @Nullable ShareKey target, @Nullable Found found) {
        if (hasFalseGuard || conditions.isEmpty()) {
            return null;
        } else if (target == null) {
            // A vote that is repeated from the ledger names no key.
            return OtherForms.READ_INSTEAD;
        }
        Predicate<byte[]> condition = conditions.get(target);
        if (condition == null || found == null) {
            return condition == null ? null : OtherForms.READ_INSTEAD;
        }
        byte[] object = found.object();
        try {
            return object != null && condition.test(object)
                    ? tried.with(target.share.name(), target.key, object)
                    : null;
        } catch (Throwable fromTheApplication) {
            // A record's own code must not stop the loop. The next run meets the same failure, and passes it on.
            return OtherForms.READ_INSTEAD;
        }
    }

    /** The groups are part of the message, so that every copy of the attempt goes to the same ones, whichever gateway passes it on. */
    private List<Integer> groupsOfMovedShares() {
        for (ShareHandle share : shares) {
            if (share.movedTo() != 0) {
                return shares.stream().map(ShareHandle::movedTo).toList();
            }
        }
        return List.of();
    }

    boolean touchesNothing() {
        return touchesNothing;
    }

    /** Returns one of its shares that has been deleted, or null. No gateway will take another copy of it then. */
    @Nullable
    ShareHandle deletedShare() {
        return shares.stream().filter(ShareHandle::isDeleted).findFirst().orElse(null);
    }

    boolean readsAnOpenShare() {
        return IntStream.range(0, shares.size())
                .anyMatch(i -> !shares.get(i).isClosed()
                        && !attempt.parts().get(i).reads().isEmpty());
    }

    Stream<ShareHandle> writtenShares() {
        return IntStream.range(0, shares.size())
                .filter(i -> !attempt.parts().get(i).writes().isEmpty())
                .mapToObj(shares::get);
    }

    /** Tells whether it writes on the strength of what it read, and so is likely to lose if its snapshot is stale. */
    boolean readsAndWrites() {
        return writes && attempt.parts().stream().anyMatch(part -> !part.reads().isEmpty());
    }

    /** Returns the time that its size may add to its way, at ten bytes a microsecond. A large attempt is slow without any queue. */
    long transferMicros() {
        return bytes / 10;
    }

    /** Returns one of the single keys that it reads, by preference one that it also writes, or null. */
    @Nullable
    ShareKey someKeyRead() {
        List<ShareKey> keys = readAndWritten.isEmpty() ? onlyRead : readAndWritten;
        return keys.isEmpty() ? null : keys.get(0);
    }

    /** Tells whether it reads nothing, and only updates, adds, appends or places. Any number of those can go at once. */
    boolean onlyUpdates() {
        return attempt.parts().stream()
                .allMatch(part -> part.reads().isEmpty()
                        && part.writes().stream()
                                .noneMatch(write -> write instanceof Write.Replace
                                        || (write instanceof Change && !(write instanceof Change.Add))));
    }

    /** Returns where the attempt was denied, or null if no key is to blame. */
    @Nullable
    ShareKey keyOf(Denial denial) {
        for (ShareHandle share : shares) {
            if (share.id() == denial.share()) {
                return new ShareKey(share, denial.key());
            }
        }
        return null;
    }

    private void noteKeys(Draft.Touch touch, Part part) {
        for (Write write : part.writes()) {
            usesOnlySingleKeys &= !write.changesAnOrder();
            if (!write.changesAnOrder()) {
                var target = new ShareKey(touch.share, write.key());
                (touch.writer.hasRead(write.key()) ? readAndWritten : onlyWritten).add(target);
                if (touch.writer.hasFound(write.key())) {
                    foundAndWritten.add(target);
                }
            }
        }
        if (!touch.writer.conditions().isEmpty()) {
            conditions = conditions.isEmpty() ? new HashMap<>() : conditions;
            touch.writer
                    .conditions()
                    .forEach((key, condition) -> conditions.put(new ShareKey(touch.share, key), condition));
        }
        hasFalseGuard |= touch.writer.hasFalseGuard();
        usesOnlySingleKeys &= part.guards().isEmpty();
        for (Span read : part.reads()) {
            usesOnlySingleKeys &= read instanceof Key;
            if (read instanceof Key key
                    && (part.writes().isEmpty() || touch.writer.writesTo(key).isEmpty())) {
                onlyRead.add(new ShareKey(touch.share, key));
            }
        }
    }

    /** Catches here what a gateway would end the whole session for, and returns the size of the fields written. */
    private long check(ShareHandle share, Part part) {
        long fieldBytes = 0;
        for (Write write : part.writes()) {
            fieldBytes += write.fieldBytes();
            if (write instanceof Write.Compute && ++computedUpdates > Program.MAX_PER_ATTEMPT) {
                throw new Unsendable(
                        RefusalReason.TOO_LARGE,
                        "It has over %,d computed updates. Split the work into several transactions."
                                .formatted(Program.MAX_PER_ATTEMPT));
            }
            if (write.fieldBytes() > Fields.MAX_OBJECT_BYTES) {
                throw new Unsendable(
                        RefusalReason.TOO_LARGE,
                        "%s in share '%s' has %,d bytes, and the limit is %,d. Split it into several objects."
                                .formatted(
                                        CollectionKey.describe(write.key()),
                                        share.name(),
                                        write.fieldBytes(),
                                        Fields.MAX_OBJECT_BYTES));
            }
        }
        try {
            part.check();
            return fieldBytes;
        } catch (MalformedException broken) {
            throw new Unsendable(
                    RefusalReason.INVALID, "In share '" + share.name() + "', " + broken.getMessage() + ".");
        }
    }

    /** A run has broken a limit or a rule. */
    static final class Unsendable extends RuntimeException {
        private static final long serialVersionUID = 1;

        final RefusalReason reason;
        final String advice;

        Unsendable(RefusalReason reason, String advice) {
            super(advice, null, false, false);
            this.reason = reason;
            this.advice = advice;
        }
    }
}
