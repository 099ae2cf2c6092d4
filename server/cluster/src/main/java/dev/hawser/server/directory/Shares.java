package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Cursor;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Tree;
import dev.hawser.kernel.keys.TreeEditor;
import dev.hawser.kernel.wire.ClosedShare;
import dev.hawser.server.directory.ShareRows.Row;
import dev.hawser.server.shares.IdRanges;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All shares, by id and by name. It is immutable. Each change makes a new <em>revision</em>, and each entry remembers the one that last
 * changed it, so a copy that is behind needs only those entries and the ids that are gone.
 */
public final class Shares {
    public static final Shares NONE =
            new Shares(0, IdRanges.NONE, IdRanges.NONE, ShareRows.NONE, Map.of(), Tree.empty(), Tree.empty(), 0);

    /** The most shares that a cluster can have at once. Every server keeps all their names. */
    public static final int MAX_SHARES = 100_000;

    public static final int MAX_NAME_BYTES = 200;

    /** From this version on, the directory remembers which shares were {@linkplain #discarded discarded}, and an import's shares can lapse. */
    public static final int FIRST_VERSION_WITH_DISCARDS = 12;

    /** The headers of a share's records and arrays, and its parts of the two trees, with references of eight bytes. */
    private static final int HELD_BYTES_PER_SHARE = 350;

    private static final int ENCODED_BYTES_PER_SHARE = 32;
    private static final int SHARES_PER_LANDMARK = 32;

    /** A server has its own copy, and may be given a replica of group 0, which builds another. */
    private static final int HELD_COPIES = 2;

    /** The whole directory is encoded for the disk, for checkpoints and for servers that lack it, and all that may happen at once. */
    private static final int ENCODED_COPIES = 4;

    private final long revision;
    private final IdRanges deleted;
    private final IdRanges discarded;

    private final ShareRows rows;
    private final Map<Integer, Integer> countsByGroup;

    private final Tree<ShareEntry> byName;
    private final Tree<ShareEntry> byNaturalKey;
    private final long heapBytes;

    /** Every so many of the natural keys. They are found when first asked for, as most versions are never asked. */
    private volatile @Nullable List<Key> landmarks;

    private volatile @Nullable List<ShareEntry> moving;

    private Shares(
            long revision,
            IdRanges deleted,
            IdRanges discarded,
            ShareRows rows,
            Map<Integer, Integer> countsByGroup,
            Tree<ShareEntry> byName,
            Tree<ShareEntry> byNaturalKey,
            long heapBytes) {
        this.revision = revision;
        this.deleted = deleted;
        this.discarded = discarded;
        this.rows = rows;
        this.countsByGroup = countsByGroup;
        this.byName = byName;
        this.byNaturalKey = byNaturalKey;
        this.heapBytes = heapBytes;
    }

    /** Refuses a name that a share cannot have. */
    public static void checkName(String name) {
        int bytes = name.getBytes(StandardCharsets.UTF_8).length;
        Refusal.unless(
                bytes >= 1 && bytes <= MAX_NAME_BYTES,
                "a share's name has 1 to %d bytes in UTF-8, not %d",
                MAX_NAME_BYTES,
                bytes);
        Refusal.unless(
                name.chars().noneMatch(Character::isISOControl), "a share's name cannot hold control characters");
        Refusal.unless(name.equals(name.strip()), "the name '%s' starts or ends with a space", name);
        Refusal.unless(name.indexOf('*') < 0, "the name '%s' holds a '*', which is kept for patterns", name);
    }

    public int count() {
        return byName.size();
    }

    public int countIn(int group) {
        return countsByGroup.getOrDefault(group, 0);
    }

    /** Returns about how much of its heap every server must keep for these shares' entries. */
    public long heapBytes() {
        return heapBytes;
    }

    /** Returns by how much {@link #heapBytes} would grow if those of the shares that are missing were created. */
    public long heapBytesToCreate(List<String> names) {
        return names.stream()
                .distinct()
                .filter(name -> name.length() <= MAX_NAME_BYTES && get(name) == null)
                .mapToLong(name -> heapBytesOf(name, Key.of(name), NaturalOrder.keyOf(name)))
                .sum();
    }

    private static long heapBytesOf(String name, Key key, Key naturalKey) {
        long stringBytes = key.length() == name.length() ? name.length() : 2L * name.length();
        return HELD_COPIES * (HELD_BYTES_PER_SHARE + stringBytes + key.length() + naturalKey.length())
                + ENCODED_COPIES * ((long) ENCODED_BYTES_PER_SHARE + key.length());
    }

    public long revision() {
        return revision;
    }

    /** Returns the ids of all shares that have ever been deleted. Their groups have logged that.  */
    public IdRanges deleted() {
        return deleted;
    }

    /** Returns the ids of the shares whose deletion began while they were closed. No application has used those, or is shown their commits. */
    public IdRanges discarded() {
        return discarded;
    }

    /** Returns the shares that are closed for a filler and not being deleted, by id. */
    public Stream<ShareEntry> filledBy(long filler) {
        return stream().filter(share -> share.filler() == filler && !share.deleting());
    }

    /** Returns the highest id that has been given out, or 0. */
    public int highestId() {
        return count() + deleted.size();
    }

    /** Returns the share, or null if it has been deleted or is newer than this revision. */
    public @Nullable ShareEntry get(int id) {
        return rows.get(id);
    }

    public @Nullable ShareEntry get(String name) {
        return name.length() <= MAX_NAME_BYTES ? byName.get(Key.of(name)) : null;
    }

    /** Returns how many shares come before this one in the natural order of names. One that is not known here comes last. */
    public int ordinalOf(int id) {
        ShareEntry share = get(id);
        if (share == null) {
            return count();
        }
        List<Key> known = landmarks();
        Key key = NaturalOrder.keyOf(share.name());
        int found = Collections.binarySearch(known, key);
        int landmark = found >= 0 ? found : -found - 2;
        int ordinal = landmark * SHARES_PER_LANDMARK;
        for (Cursor<ShareEntry> cursor = byNaturalKey.scan(new KeyRange(known.get(landmark), Key.RESERVED));
                cursor.next() && cursor.value().id() != id; ) {
            ordinal++;
        }
        return ordinal;
    }

    private List<Key> landmarks() {
        List<Key> known = landmarks;
        if (known == null) {
            known = new ArrayList<>();
            Cursor<ShareEntry> cursor = byNaturalKey.scan(KeyRange.ORDINARY);
            for (int ordinal = 0; cursor.next(); ordinal++) {
                if (ordinal % SHARES_PER_LANDMARK == 0) {
                    known.add(cursor.key());
                }
            }
            landmarks = known;
        }
        return known;
    }

    /** Returns the shares whose names start with the prefix, by name. */
    public List<ShareEntry> withPrefix(String prefix) {
        List<ShareEntry> found = new ArrayList<>();
        if (prefix.length() <= MAX_NAME_BYTES) {
            Cursor<ShareEntry> cursor =
                    byName.scan(prefix.isEmpty() ? KeyRange.ORDINARY : KeyRange.withPrefix(Key.of(prefix)));
            while (cursor.next()) {
                found.add(cursor.value());
            }
        }
        return found;
    }

    /** Returns all shares, by id. */
    public Stream<ShareEntry> stream() {
        return rows.all();
    }

    /** Returns the shares that have been added or changed after a revision, by id. */
    public Stream<ShareEntry> changedSince(long known) {
        return rows.since(known).map(Row::share);
    }

    /** Returns the shares of which a move has ended, by id. */
    public Stream<ShareEntry> moved() {
        return rows.moved();
    }

    /** Returns the shares whose deletion has begun, by id. */
    public List<ShareEntry> deleting() {
        return rows.deleting();
    }

    /** Returns the shares that are moving, by id. Every leader keeps asking, so a revision looks for them only once. */
    public List<ShareEntry> moving() {
        List<ShareEntry> known = moving;
        if (known == null) {
            known = rows.moving();
            moving = known;
        }
        return known;
    }

    /** Returns them as people order their names. */
    public List<ShareEntry> inNaturalOrder() {
        List<ShareEntry> all = new ArrayList<>();
        for (Cursor<ShareEntry> cursor = byNaturalKey.scan(KeyRange.ALL); cursor.next(); ) {
            all.add(cursor.value());
        }
        return all;
    }

    /** Returns the shares of one group, by id. */
    public List<ShareEntry> inGroup(int group) {
        return stream().filter(share -> share.group() == group).toList();
    }

    /** Adds those that are missing, each with the generation that the function gives its name. */
    Shares create(
            List<String> names,
            ToLongFunction<String> generations,
            long filler,
            List<Integer> groups,
            SharePlacement placement,
            ToIntFunction<String> homes) {
        List<String> missing =
                names.stream().distinct().filter(name -> get(name) == null).toList();
        Refusal.unless(
                count() + missing.size() <= MAX_SHARES,
                "a cluster has at most %d shares; delete some, or keep more objects in each",
                MAX_SHARES);
        Refusal.unless(
                missing.size() < Integer.MAX_VALUE - highestId(),
                "the cluster has used up its ids for shares; back it up and restore it");
        missing.forEach(Shares::checkName);
        return missing.isEmpty()
                ? this
                : with(new ShareAssigner(this, byNaturalKey, generations, groups, homes)
                        .deal(missing, placement).stream()
                                .map(share -> share.withFiller(filler))
                                .toList());
    }

    void requireNoneDiscarded(List<Integer> ids) {
        Refusal.unless(
                ids.stream().noneMatch(discarded::contains),
                "one of the shares has been discarded meanwhile, so none was opened");
    }

    /** Gives the number to those of the shares that are closed for the same filler. With 0 it opens all. */
    Shares withFiller(List<Integer> ids, long filler) {
        List<ShareEntry> changed = ids.stream()
                .sorted()
                .distinct()
                .map(this::get)
                .filter(Objects::nonNull)
                .filter(share -> share.filler() != filler)
                .filter(share -> filler == 0 || ClosedShare.isSameFiller(share.filler(), filler))
                .map(share -> share.withFiller(filler))
                .toList();
        return changed.isEmpty() ? this : with(changed);
    }

    /** Begins to delete shares that are closed, and are in the order of their ids. */
    Shares discarding(List<ShareEntry> closed) {
        return closed.isEmpty()
                ? this
                : with(closed.stream().map(ShareEntry::beingDeleted).toList())
                        .withDiscarded(
                                IdRanges.of(closed.stream().map(ShareEntry::id).toList()));
    }

    /** Adds to the discarded ids, within this revision. */
    Shares withDiscarded(IdRanges ids) {
        IdRanges all = discarded.plus(ids);
        return all.equals(discarded)
                ? this
                : new Shares(revision, deleted, all, rows, countsByGroup, byName, byNaturalKey, heapBytes);
    }

    /** Replaces the entry that has the same id. */
    Shares with(ShareEntry changed) {
        return changed.equals(get(changed.id())) ? this : with(List.of(changed));
    }

    /** Counts these ids as deleted, and replaces or adds the entries, which are in the order of their ids. */
    Shares settled(IdRanges gone, List<ShareEntry> entries) {
        return changed(
                revision + 1,
                deleted.plus(gone),
                entries.stream().map(share -> new Row(share, revision + 1)).toList());
    }

    /** Removes a share, and frees its name. */
    Shares without(ShareEntry share) {
        return changed(revision + 1, deleted.plus(IdRanges.of(share.id())), List.of());
    }

    /** Counts the next ids as deleted, so that they are never given out. It takes at most half of those that are left. */
    Shares skipping(int ids) {
        int count = Math.min(ids, (Integer.MAX_VALUE - 1 - highestId()) / 2);
        return changed(revision + 1, deleted.plus(IdRanges.from(highestId() + 1, count)), List.of());
    }

    Shares with(List<ShareEntry> shares) {
        return changed(
                revision + 1,
                deleted,
                shares.stream().map(share -> new Row(share, revision + 1)).toList());
    }

    /** Writes what a copy at the known revision lacks. */
    void write(ByteWriter out, long known, IdRanges knownDeleted) {
        out.writeVarint(known).writeVarint(revision);
        deleted.minus(knownDeleted).write(out);
        out.writeList(
                rows.since(known).toList(),
                (Row row, ByteWriter list) -> row.share().write(list.writeVarint(row.revision())));
    }

    /** Applies what {@link #write} wrote, or returns null if that was for a later revision than this. */
    @Nullable
    Shares read(ByteReader in) {
        long known = in.readVarint();
        long next = in.readVarint();
        IdRanges nextDeleted = IdRanges.read(in);
        List<Row> changed = in.readList(row -> {
            long changedAt = row.readVarint();
            return new Row(ShareEntry.read(row), changedAt);
        });
        ByteReader.require(changed.size() <= MAX_SHARES, "too many shares");
        if (known > revision) {
            return null;
        }
        return next <= revision ? this : changed(next, deleted.plus(nextDeleted), changed);
    }

    private Shares changed(long nextRevision, IdRanges nextDeleted, List<Row> changed) {
        TreeEditor<ShareEntry> names = byName.edit();
        TreeEditor<ShareEntry> naturalKeys = byNaturalKey.edit();
        Map<Integer, Integer> counts = new HashMap<>(countsByGroup);
        IdRanges gone = nextDeleted.minus(deleted);
        List<ShareEntry> removed = gone.flatMap(rows::between).toList();
        List<Row> kept =
                changed.stream().filter(row -> !gone.contains(row.share().id())).toList();
        long nextBytes = heapBytes;
        // Old names go first, as an update may bring a later share of the same name.
        for (ShareEntry share : removed) {
            Key key = Key.of(share.name());
            Key naturalKey = NaturalOrder.keyOf(share.name());
            names.remove(key);
            naturalKeys.remove(naturalKey);
            counts.merge(share.group(), -1, Integer::sum);
            nextBytes -= heapBytesOf(share.name(), key, naturalKey);
        }
        for (Row row : kept) {
            ShareEntry share = row.share();
            Key key = Key.of(share.name());
            Key naturalKey = NaturalOrder.keyOf(share.name());
            ShareEntry before = get(share.id());
            if (before == null) {
                nextBytes += heapBytesOf(share.name(), key, naturalKey);
            } else {
                counts.merge(before.group(), -1, Integer::sum);
            }
            counts.merge(share.group(), 1, Integer::sum);
            names.put(key, share);
            naturalKeys.put(naturalKey, share);
        }
        return new Shares(
                nextRevision,
                nextDeleted,
                discarded,
                rows.changed(removed, kept),
                counts,
                names.freeze(),
                naturalKeys.freeze(),
                nextBytes);
    }
}
