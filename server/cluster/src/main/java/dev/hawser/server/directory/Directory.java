package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.server.shares.IdRanges;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of the directory. It is immutable, and every version has been committed by group 0, apart from the
 * first, which an operator wrote. So of two copies with one {@link History}, the higher version is the better.
 */
public record Directory(
        long cluster,
        Secret secret,
        SharePlacement placement,
        History history,
        Provenance provenance,
        Layout layout,
        Shares shares,
        ReadOnly readOnly,
        Releases releases,
        Revocations revocations,
        Indexes indexes,
        Colocations colocations,
        Quotas quotas) {
    /** The group whose log decides the directory. */
    public static final int GROUP = 0;

    /** From this version on no part is left out, so that further ones can follow. */
    private static final int FIRST_VERSION_WITH_ALL_PARTS = 11;

    /** Returns a cluster's id as people are shown it. */
    public static String nameOf(long cluster) {
        return "%016x".formatted(cluster);
    }

    public long version() {
        return history.version();
    }

    /** Returns the first version of a new cluster's directory. */
    public static Directory founded(Founding founding) {
        var provenance = new Provenance(
                founding.forRestore() ? Provenance.Phase.AWAITING_RESTORE : Provenance.Phase.SERVING, 0, 0);
        return new Directory(
                founding.cluster(),
                founding.secret(),
                founding.placement(),
                History.FOUNDED,
                provenance,
                Layout.founded(founding),
                Shares.NONE,
                ReadOnly.NEVER,
                new Releases(Versions.CLUSTER.newest(), List.of(), 0),
                Revocations.NONE,
                Indexes.NONE,
                Colocations.NONE,
                Quotas.NONE);
    }

    /**
     * Returns the generation of a share that is created now. A deletion lies between any two shares of one name. Time passes faster than
     * shares are deleted, so a restored cluster starts above all generations in its backup.
     */
    long nextGeneration() {
        return provenance.startTime() + shares.deleted().size();
    }

    /** Tells whether the share was created in a cluster from which this one was restored or recovered. */
    public boolean hasInherited(ShareEntry share) {
        return share.generation() < provenance.startTime();
    }

    /** Tells whether a split may begin to move the share. */
    public boolean mayLeaveInSplit(ShareEntry share) {
        return !share.isMoving() && !share.deleting() && indexes.pinning(share.name()) == null;
    }

    /** Returns the group in which a colocation wants the share, or 0 if none does, or if a unique index decides that. */
    public int homeOf(String share) {
        Colocation colocation = colocations.of(share);
        return colocation == null || indexes.pinning(share) != null ? 0 : Colocations.homeOf(colocation, layout);
    }

    /** Tells whether the share has yet to be moved to the others of its colocation. */
    public boolean isStray(ShareEntry share) {
        int home = homeOf(share.name());
        return home != 0 && home != share.group() && !share.deleting();
    }

    /** Tells whether strays may move. Splits, merges and restores place shares themselves. */
    public boolean mayGather() {
        return !layout.merges().isUnderWay()
                && !layout.splits().isUnderWay()
                && provenance.phase() == Provenance.Phase.SERVING;
    }

    /** Returns the same contents as a later version. */
    Directory renumbered() {
        return with(history.next());
    }

    Directory with(History next) {
        return new Directory(
                cluster,
                secret,
                placement,
                next,
                provenance,
                layout,
                shares,
                readOnly,
                releases,
                revocations,
                indexes,
                colocations,
                quotas);
    }

    Directory with(Provenance next) {
        return next.equals(provenance)
                ? this
                : new Directory(
                        cluster,
                        secret,
                        placement,
                        history.next(),
                        next,
                        layout,
                        shares,
                        readOnly,
                        releases,
                        revocations,
                        indexes,
                        colocations,
                        quotas);
    }

    /** Tells whether it has never had a share, a restore or a recovery. */
    public boolean mayBeRestored() {
        return shares().highestId() == 0
                && provenance().backup() == 0
                && provenance().succession() == null;
    }

    Directory with(Layout next) {
        return next.equals(layout)
                ? this
                : new Directory(
                        cluster,
                        secret,
                        placement,
                        history.next(),
                        provenance,
                        next,
                        shares,
                        readOnly,
                        releases,
                        revocations,
                        indexes,
                        colocations,
                        quotas);
    }

    Directory with(Shares next) {
        return next.revision() == shares.revision()
                ? this
                : new Directory(
                        cluster,
                        secret,
                        placement,
                        history.next(),
                        provenance,
                        layout,
                        next,
                        readOnly,
                        releases,
                        revocations,
                        indexes,
                        colocations,
                        quotas);
    }

    Directory with(Indexes next) {
        return new Directory(
                cluster,
                secret,
                placement,
                history.next(),
                provenance,
                layout,
                shares,
                readOnly,
                releases,
                revocations,
                next,
                colocations,
                quotas);
    }

    Directory with(Colocations next) {
        return next.equals(colocations)
                ? this
                : new Directory(
                        cluster,
                        secret,
                        placement,
                        history.next(),
                        provenance,
                        layout,
                        shares,
                        readOnly,
                        releases,
                        revocations,
                        indexes,
                        next,
                        quotas);
    }

    Directory with(Quotas next) {
        return new Directory(
                cluster,
                secret,
                placement,
                history.next(),
                provenance,
                layout,
                shares,
                readOnly,
                releases,
                revocations,
                indexes,
                colocations,
                next);
    }

    Directory with(ReadOnly next) {
        return new Directory(
                cluster,
                secret,
                placement,
                history.next(),
                provenance,
                layout,
                shares,
                next,
                releases,
                revocations,
                indexes,
                colocations,
                quotas);
    }

    public Directory with(Releases next) {
        return new Directory(
                cluster,
                secret,
                placement,
                history.next(),
                provenance,
                layout,
                shares,
                readOnly,
                next,
                revocations,
                indexes,
                colocations,
                quotas);
    }

    Directory with(Revocations next) {
        return new Directory(
                cluster,
                secret,
                placement,
                history.next(),
                provenance,
                layout,
                shares,
                readOnly,
                releases,
                next,
                indexes,
                colocations,
                quotas);
    }

    /** Encodes this version for someone who has a revision of its shares. */
    public Slice encodeUpdate(long knownRevision) {
        return encodeUpdate(knownRevision, IdRanges.NONE);
    }

    /** Also leaves out deletions that the reader has. Servers of version 10 cannot read that. */
    public Slice encodeUpdate(long knownRevision, IdRanges knownDeleted) {
        ByteWriter out = new ByteWriter().writeLong(cluster);
        history.write(out);
        secret.write(out);
        out.writeEnum(placement);
        provenance.write(out);
        layout.write(out);
        shares.write(out, knownRevision, knownDeleted);
        layout.storeSet().write(out);
        readOnly.write(out);
        layout.merges().write(out);
        releases.write(out);
        revocations.write(out);
        indexes.write(out);
        layout.splits().write(out);
        if (releases.shortOwnersEnd() != Releases.NO_END || releases.version() >= FIRST_VERSION_WITH_ALL_PARTS) {
            out.writeVarint(releases.shortOwnersEnd());
        }
        if (releases.version() >= Colocations.FIRST_VERSION) {
            colocations.write(out);
            quotas.write(out);
            layout.storeSet().keepers().write(out);
        }
        if (releases.version() >= Shares.FIRST_VERSION_WITH_DISCARDS) {
            shares.discarded().write(out);
        }
        return out.toSlice();
    }

    /** Returns the history of an update, or null if that is of another cluster. */
    public @Nullable History historyOf(Slice update) {
        ByteReader in = update.reader();
        return in.readLong() == cluster ? History.read(in) : null;
    }

    /** Decodes an update, or returns null if it is for a later revision of the shares than is known. */
    public static @Nullable Directory decodeUpdate(Slice update, Shares known) {
        ByteReader in = update.reader();
        long cluster = in.readLong();
        History history = History.read(in);
        Secret secret = Secret.read(in);
        SharePlacement placement = in.readEnum(SharePlacement.values());
        Provenance provenance = Provenance.read(in);
        Layout layout = Layout.read(in);
        Shares shares = known.read(in);
        // The directories of folder format 5 end here.
        layout = in.hasMore() ? layout.with(StoreSet.read(in)) : layout;
        ReadOnly readOnly = in.hasMore() ? ReadOnly.read(in) : ReadOnly.NEVER;
        // Those of format 6 end here.
        layout = in.hasMore() ? layout.with(Merges.read(in)) : layout;
        // Those of format 7 end here.
        Releases releases = in.hasMore() ? Releases.read(in) : Releases.FIRST;
        Revocations revocations = in.hasMore() ? Revocations.read(in) : Revocations.NONE;
        Indexes indexes = in.hasMore() ? Indexes.read(in) : Indexes.NONE;
        layout = in.hasMore() ? layout.with(Splits.read(in)) : layout;
        // Those of format 8 end here.
        releases = in.hasMore() ? releases.endingShortOwnersAt(in.readVarint()) : releases;
        // Those of format 10 end here.
        Colocations colocations = in.hasMore() ? Colocations.read(in) : Colocations.NONE;
        Quotas quotas = in.hasMore() ? Quotas.read(in) : Quotas.NONE;
        layout = in.hasMore() ? layout.with(layout.storeSet().with(Keepers.read(in))) : layout;
        // Those of format 11 end here.
        IdRanges discarded = in.hasMore() ? IdRanges.read(in) : IdRanges.NONE;
        // A later version may have more, and its number must still arrive, as it stops this server.
        if (releases.version() <= Versions.CLUSTER.newest()) {
            in.expectEnd();
        }
        return shares == null
                ? null
                : new Directory(
                        cluster,
                        secret,
                        placement,
                        history,
                        provenance,
                        layout,
                        shares.withDiscarded(discarded),
                        readOnly,
                        releases,
                        revocations,
                        indexes,
                        colocations,
                        quotas);
    }

    public void write(ByteWriter out) {
        out.writeSlice(encodeUpdate(0));
    }

    public static Directory read(ByteReader in) {
        Directory whole = decodeUpdate(in.readSlice(), Shares.NONE);
        if (whole == null) {
            throw new MalformedException("a whole directory lacks shares");
        }
        return whole;
    }
}
