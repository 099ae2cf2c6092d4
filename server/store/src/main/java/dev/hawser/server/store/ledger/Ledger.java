package dev.hawser.server.store.ledger;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Decided;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.log.CommitCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one group has finally said of each id: its commits, denials, fences and adoptions.
 *
 * <p>An id that has {@linkplain #hasExpired expired} can no longer commit, which is what makes it safe to forget its verdicts. Most ids
 * are the library's, and expire as soon as their outcomes have been delivered: see {@link LibraryIds}.
 *
 * <p>All other verdicts are kept by time, in an {@link OriginLog}: those on the application's ids, and all on an id that was fenced or
 * adopted before its acknowledgement came. Such a commit is forgotten once it lies below the floor and its sender has acknowledged it, or else
 * once it lies below the long floor. Acknowledgements come from the process that minted the id, so they do not count for an adopter.
 *
 * <p>A <em>wide fence</em> shuts all the ids that one owner had by some birth. It is one number for each owner, so ids can be resolved
 * when there is no memory left for a record of each.
 */
public final class Ledger {
    private static final Denial.Reason[] REASONS = Denial.Reason.values();
    private static final int BYTES_PER_WIDE_FENCE = 80;

    private final Map<Origin, OriginLog> logs = new HashMap<>();
    private final LibraryIds libraryIds = new LibraryIds();
    private final Map<Long, Long> fencedThroughByOwner = new TreeMap<>();
    private long fencedThrough;
    private long floor;
    private long longFloor;
    private long heldBytes;

    /** Tells whether the id's verdicts may have been forgotten. That is final, and no attempt of the id passes any more. */
    public boolean hasExpired(TxId id) {
        return id.birth() < floor || (libraryIds.isDelivered(id) && !isFencedOrAdopted(id));
    }

    private boolean isFencedOrAdopted(TxId id) {
        for (Verdict verdict : loggedVerdictsOn(id)) {
            if (verdict.kind() == Verdict.Kind.FENCED) {
                return true;
            }
        }
        return false;
    }

    /** Returns the highest birth among the ids that were ever to be fenced or adopted here. */
    public long fencedThrough() {
        return fencedThrough;
    }

    /** Returns about how much of the heap it takes. */
    public long heldBytes() {
        return heldBytes + libraryIds.heldBytes() + (long) BYTES_PER_WIDE_FENCE * fencedThroughByOwner.size();
    }

    /**
     * Returns the group's final word on the attempt, or null if it has none yet. A deposed leader may pass it on, so it must be
     * a word that no later entry undoes.
     */
    public @Nullable Vote voteOn(AttemptId attempt) {
        if (isUnused(attempt.id().owner(), attempt.id().origin(), attempt.id().birth())) {
            return null;
        }
        List<Verdict> verdicts = verdictsOn(attempt.id());
        for (Verdict verdict : verdicts) {
            if (verdict.kind() == Verdict.Kind.COMMITTED
                    && verdict.attempt() == attempt.number()
                    && verdict.digest() == attempt.digest()) {
                return new Vote.Committed(verdict.detail());
            }
        }
        // This comes before the noes: a fence can outlive the record of the commit that it found.
        if (hasExpired(attempt.id())) {
            return new Vote.Expired();
        }
        Denial.Reason reason = isBehindWideFence(attempt.id()) ? Denial.Reason.FENCED : null;
        boolean adopted = false;
        boolean outdated = false;
        for (Verdict verdict : verdicts) {
            if (verdict.kind() == Verdict.Kind.DENIED && verdict.attempt() == attempt.number()) {
                // The reason for denying other work under this name says nothing of this.
                boolean isSame = verdict.digest() == attempt.digest();
                return new Vote.No(Denial.of(isSame ? REASONS[(int) verdict.detail()] : Denial.Reason.ID_UNUSABLE));
            } else if (verdict.kind() == Verdict.Kind.DENIED) {
                // A sender makes an attempt only when the one before has lost, so its latest denial stands for all.
                outdated |= verdict.isAdopters() == attempt.isAdopters() && verdict.attempt() > attempt.number();
            } else if (verdict.kind() == Verdict.Kind.COMMITTED) {
                reason = Denial.Reason.ID_UNUSABLE;
            } else if (verdict.isAdoption()) {
                adopted = true;
            } else if (verdict.kind() == Verdict.Kind.FENCED && reason == null) {
                reason = Denial.Reason.FENCED;
            }
        }
        // An adopter's attempt without an adoption gets no word here, since a later entry may bring that adoption.
        if (adopted && !attempt.isAdopters()) {
            reason = Denial.Reason.ID_UNUSABLE;
        }
        if (reason == null && outdated) {
            reason = Denial.Reason.ABANDONED;
        }
        return reason == null ? null : new Vote.No(Denial.of(reason));
    }

    /** Tells whether nothing at all has been said of an id, so that {@link #voteOn} has no word on any of its attempts. */
    public boolean isUnused(long owner, long origin, long birth) {
        return birth >= floor
                && libraryIds.isUnused(owner, origin, birth)
                && !hasLoggedVerdicts(owner, origin, birth)
                && (birth > fencedThrough || !isBehindWideFence(new TxId(owner, origin, birth)));
    }

    private boolean hasLoggedVerdicts(long owner, long origin, long birth) {
        return !logs.isEmpty()
                && !loggedVerdictsOn(new TxId(owner, origin, birth)).isEmpty();
    }

    /**
     * Records a commit in one group that is the first verdict on an id of the library, and tells whether it is such a one. If not, it may
     * still have taken the acknowledgement.
     */
    public boolean tryRecordUsual(CommitCursor commit, ByteReader acknowledgement) {
        return commit.groupCount() == 1
                && commit.number() <= Attempt.ADOPTED_BASE
                && (commit.birth() > fencedThrough
                        || !hasLoggedVerdicts(commit.owner(), commit.origin(), commit.birth()))
                && libraryIds.tryRecordUsual(commit, acknowledgement);
    }

    /** Brings into the processor's cache what is about to be asked of ids of the first so many origins. */
    public void prefetch(long[] origins, int count) {
        libraryIds.prefetch(origins, count);
    }

    /** Does the same for ids whose commits are about to be recorded. */
    public void prefetchToRecord(long[] origins, int count) {
        libraryIds.prefetchToRecord(origins, count);
    }

    /** Returns the time at which some attempt of the id committed, or 0 if there is no record of that. */
    public long commitTimeOf(TxId id) {
        for (Verdict verdict : verdictsOn(id)) {
            if (verdict.kind() == Verdict.Kind.COMMITTED) {
                return verdict.detail();
            }
        }
        return 0;
    }

    /** Returns the number of that attempt, or 0. */
    public int committedAttemptOf(TxId id) {
        return verdictsOn(id).stream()
                .filter(verdict -> verdict.kind() == Verdict.Kind.COMMITTED)
                .mapToInt(Verdict::attempt)
                .findAny()
                .orElse(0);
    }

    /** A commit on which several groups have voted. */
    public record SharedCommit(TxId id, long time, List<Integer> groups) {}

    /** Goes through the remembered commits across groups that are later than the time, in no particular order. */
    public void forEachSharedCommitAfter(long time, Consumer<SharedCommit> action) {
        BiConsumer<TxId, Verdict> ifShared = (id, verdict) -> {
            if (!verdict.groups().isEmpty() && verdict.detail() > time) {
                action.accept(new SharedCommit(id, verdict.detail(), verdict.groups()));
            }
        };
        libraryIds.forEachVerdict(ifShared);
        logs.forEach((origin, log) -> log.freeze(origin).stream()
                .flatMap(piece -> piece.blocks().stream())
                .filter(block -> block.newestCommit > time)
                .forEach(block ->
                        block.forEachVerdict(verdict -> ifShared.accept(origin.idBornAt(verdict.birth()), verdict))));
    }

    /** Takes the acknowledgement of an attempt with this id, before the verdict on that is recorded. */
    public void acknowledge(TxId id, Acknowledgement acknowledgement) {
        if (acknowledgement instanceof Acknowledgement.Delivered delivered) {
            libraryIds.acknowledge(id, delivered);
        }
    }

    /** Takes a group's word, and forgets the delivered commits that have waited only for that. */
    public void recordPartner(Decided word) {
        libraryIds.partners.record(word);
    }

    /** Returns the groups for whose word a delivered commit waits. */
    public NavigableSet<Integer> awaitedPartners() {
        return libraryIds.partners.awaited();
    }

    /** Returns the latest word of each group, by which commits with it may have been forgotten. */
    public Collection<Decided> partnersWords() {
        return libraryIds.partners.words();
    }

    /** Forgets no commit across groups on a partner's word, as a recovery must check each against that partner's log. */
    public void keepSharedCommits() {
        libraryIds.partners.keepAll();
    }

    /** Is called for a cluster that has been recovered, whose groups may lack the places that those words name. */
    public void forgetPartnersWords() {
        libraryIds.partners.forgetWords();
    }

    /** Records a commit on which these groups have voted. */
    public void recordCommit(AttemptId attempt, Acknowledgement acknowledgement, long time, List<Integer> groups) {
        List<Integer> kept = groups.size() > 1 ? groups : List.of();
        var verdict = new Verdict(
                Verdict.Kind.COMMITTED, attempt.id().birth(), attempt.number(), time, attempt.digest(), kept);
        acknowledge(attempt.id(), acknowledgement);
        if (!keepUntilDelivered(attempt.id(), verdict)) {
            add(attempt.id(), verdict)
                    .acknowledge(acknowledgement instanceof Acknowledgement.HeardThrough heard ? heard.time() : 0);
        }
    }

    public void recordDenial(AttemptId attempt, Denial.Reason reason) {
        var verdict = new Verdict(
                Verdict.Kind.DENIED, attempt.id().birth(), attempt.number(), reason.ordinal(), attempt.digest());
        if (!keepUntilDelivered(attempt.id(), verdict)) {
            add(attempt.id(), verdict);
        }
    }

    /** A fence keeps its id from expiring. So a commit that was prepared before it must stay as long, or it would be taken for none. */
    private boolean keepUntilDelivered(TxId id, Verdict verdict) {
        return !verdict.isAdopters() && !isFencedOrAdopted(id) && libraryIds.add(id, verdict);
    }

    public void recordFence(TxId id) {
        fencedThrough = Math.max(fencedThrough, id.birth());
        boolean alreadyShut = hasExpired(id)
                || isBehindWideFence(id)
                || verdictsOn(id).stream().anyMatch(Verdict::shutsTheId);
        if (!alreadyShut) {
            add(id, new Verdict(Verdict.Kind.FENCED, id.birth(), 0, 0));
        }
    }

    public void recordWideFence(long owner, long birth) {
        fencedThrough = Math.max(fencedThrough, birth);
        if (birth >= floor) {
            fencedThroughByOwner.merge(owner, birth, Math::max);
        }
    }

    private boolean isBehindWideFence(TxId id) {
        return !fencedThroughByOwner.isEmpty() && id.birth() <= fencedThroughByOwner.getOrDefault(id.owner(), -1L);
    }

    /** Gives the id to the adopter, if nothing but denials has been recorded of it. */
    public void recordAdoption(TxId id, long adopter) {
        fencedThrough = Math.max(fencedThrough, id.birth());
        if (!hasExpired(id)
                && !isBehindWideFence(id)
                && verdictsOn(id).stream().allMatch(verdict -> verdict.kind() == Verdict.Kind.DENIED)) {
            add(id, new Verdict(Verdict.Kind.FENCED, id.birth(), 0, adopter));
        }
    }

    /** Returns the number of the id's adopter, or 0 if it has none. */
    public long adopterOf(TxId id) {
        return verdictsOn(id).stream()
                .filter(Verdict::isAdoption)
                .mapToLong(Verdict::detail)
                .findAny()
                .orElse(0);
    }

    public void raiseFloors(long newFloor, long newLongFloor) {
        if (newFloor > floor || newLongFloor > longFloor) {
            floor = Math.max(floor, newFloor);
            longFloor = Math.max(longFloor, newLongFloor);
            fencedThroughByOwner.values().removeIf(birth -> birth < floor);
            libraryIds.forget(floor, longFloor);
            logs.values().removeIf(log -> log.forget(floor, longFloor));
            heldBytes = logs.values().stream().mapToLong(OriginLog::heldBytes).sum();
        }
    }

    /** Freezes the ledger without copying its bytes. Any thread may then encode it, into at least one chunk. */
    public Iterator<byte[]> chunks(int chunkBytes) {
        Deque<OriginLog.Piece> pieces = new ArrayDeque<>();
        logs.forEach((origin, log) -> pieces.addAll(log.freeze(origin)));
        byte[] floors = new ByteWriter()
                .writeVarint(floor)
                .writeVarint(longFloor)
                .writeVarint(fencedThrough)
                .toArray();
        List<Map.Entry<Long, Long>> wideFences = List.copyOf(new TreeMap<>(fencedThroughByOwner).entrySet());
        return new Iterator<>() {
            private boolean started;

            @Override
            public boolean hasNext() {
                return !started || !pieces.isEmpty();
            }

            @Override
            public byte[] next() {
                var out = new ByteWriter().writeRaw(floors);
                out.writeList(
                        started ? List.of() : wideFences,
                        (Map.Entry<Long, Long> fence, ByteWriter to) ->
                                to.writeVarint(fence.getKey()).writeVarint(fence.getValue()));
                started = true;
                int headerBytes = out.size();
                while (!pieces.isEmpty() && out.size() < headerBytes + chunkBytes) {
                    pieces.remove().write(out);
                }
                return out.toArray();
            }
        };
    }

    /** Adds a chunk that {@link #chunks} made. */
    public void load(ByteReader chunk) {
        floor = chunk.readVarint();
        longFloor = chunk.readVarint();
        fencedThrough = chunk.readVarint();
        for (int fences = chunk.readInt(); fences > 0; fences--) {
            fencedThroughByOwner.put(chunk.readVarint(), chunk.readVarint());
        }
        while (chunk.hasMore()) {
            OriginLog.Piece piece = OriginLog.Piece.read(chunk);
            OriginLog log = logs.computeIfAbsent(piece.origin(), unused -> new OriginLog());
            heldBytes -= log.heldBytes();
            log.load(piece);
            heldBytes += log.heldBytes();
        }
    }

    /** Freezes the part that {@link #chunks} leaves out, which the checkpoints of folder format 5 lack. */
    public Iterator<byte[]> chunksOfLibraryIds(int chunkBytes) {
        return libraryIds.chunks(chunkBytes);
    }

    public void loadLibraryIds(ByteReader chunk) {
        libraryIds.load(chunk);
    }

    private List<Verdict> verdictsOn(TxId id) {
        List<Verdict> logged = loggedVerdictsOn(id);
        Verdict undelivered = libraryIds.verdictOn(id);
        if (undelivered == null) {
            return logged;
        }
        List<Verdict> all = new ArrayList<>(logged);
        all.add(undelivered);
        return all;
    }

    private List<Verdict> loggedVerdictsOn(TxId id) {
        OriginLog log = logs.isEmpty() ? null : logs.get(Origin.of(id));
        if (log == null) {
            return List.of();
        }
        // A search may build an index.
        heldBytes -= log.heldBytes();
        List<Verdict> verdicts = log.find(id.birth());
        heldBytes += log.heldBytes();
        return verdicts;
    }

    private OriginLog add(TxId id, Verdict verdict) {
        OriginLog log = logs.computeIfAbsent(Origin.of(id), unused -> new OriginLog());
        heldBytes -= log.heldBytes();
        log.add(verdict);
        heldBytes += log.heldBytes();
        return log;
    }
}
