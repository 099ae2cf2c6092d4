package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Cursor;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Tree;
import dev.hawser.kernel.keys.TreeEditor;
import dev.hawser.server.shares.IdRanges;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All shares, by id and by name. It is immutable. Each change makes a new <em>revision</em>, and each entry remembers the one that last
 * changed it, so a copy that is behind needs only those entries and the ids that are gone.
 */
public final class Shares {
    public static final Shares NONE = new Shares(0, IdRanges.NONE, List.of(), Tree.empty(), Tree.empty(), 0);

    /** The most shares that a cluster can have at once. Every server keeps all their names. */
    public static final int MAX_SHARES = 100_000;

    public static final int MAX_NAME_BYTES = 200;

    /** The headers of a share's records and arrays, and its parts of the two trees, with references of eight bytes. */
    private static final int HELD_BYTES_PER_SHARE = 350;

    private static final int ENCODED_BYTES_PER_SHARE = 32;

    /** A server has its own copy, and may be given a replica of group 0, which builds another. */
    private static final int HELD_COPIES = 2;

    /** The whole directory is encoded for the disk, for checkpoints and for servers that lack it, and all that may happen at once. */
    private static final int ENCODED_COPIES = 4;

    private record Row(ShareEntry share, long revision) {}

    private final long revision;
    private final IdRanges deleted;

    /** In the order of their ids. */
    private final List<Row> rows;

    private final Tree<ShareEntry> byName;
    private final Tree<ShareEntry> byNaturalKey;
    private final long heapBytes;

    /** By row. They are worked out when first asked for, as most versions are never asked. */
    private volatile int @Nullable [] ordinals;

    private volatile @Nullable List<ShareEntry> moving;

    private Shares(
            long revision,
            IdRanges deleted,
            List<Row> rows,
            Tree<ShareEntry> byName,
            Tree<ShareEntry> byNaturalKey,
            long heapBytes) {
        this.revision = revision;
        this.deleted = deleted;
        this.rows = rows;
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
        return rows.size();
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

    /** Returns the highest id that has been given out, or 0. */
    public int highestId() {
        return count() + deleted.size();
    }

    /** Returns the share, or null if it has been deleted or is newer than this revision. */
    public @Nullable ShareEntry get(int id) {
        int row = rowOf(id);
        return row < 0 ? null : rows.get(row).share;
    }

    /** Returns the index of the id's row, or a negative number. */
    private int rowOf(int id) {
        return Collections.binarySearch(
                rows, new Row(new ShareEntry(id, "", 0), 0), Comparator.comparingInt(row -> row.share.id()));
    }

    public @Nullable ShareEntry get(String name) {
        return name.length() <= MAX_NAME_BYTES ? byName.get(Key.of(name)) : null;
    }

    /** Returns how many shares come before this one in the natural order of names. One that is not known here comes last. */
    public int ordinalOf(int id) {
        int[] known = ordinals;
        if (known == null) {
            known = new int[count()];
            Cursor<ShareEntry> cursor = byNaturalKey.scan(KeyRange.ORDINARY);
            for (int ordinal = 0; cursor.next(); ordinal++) {
                known[rowOf(cursor.value().id())] = ordinal;
            }
            ordinals = known;
        }
        int row = rowOf(id);
        return row < 0 ? count() : known[row];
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
        return rows.stream().map(Row::share);
    }

    /** Returns the shares that are moving, by id. Every leader keeps asking, so a revision looks for them only once. */
    public List<ShareEntry> moving() {
        List<ShareEntry> known = moving;
        if (known == null) {
            known = stream().filter(ShareEntry::isMoving).toList();
            moving = known;
        }
        return known;
    }

    /** Returns the shares of one group, by id. */
    /** Returns them as people order their names. */
    public List<ShareEntry> inNaturalOrder() {
        List<ShareEntry> all = new ArrayList<>();
        for (Cursor<ShareEntry> cursor = byNaturalKey.scan(KeyRange.ALL); cursor.next(); ) {
            all.add(cursor.value());
        }
        return all;
    }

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
            Indexes indexes) {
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
                : with(new ShareAssigner(this, byNaturalKey, generations, groups, indexes)
                        .deal(missing, placement).stream()
                                .map(share -> share.withFiller(filler))
                                .toList());
    }

    /** Opens those of the shares that are closed. */
    Shares reopening(List<Integer> ids) {
        List<ShareEntry> opened = ids.stream()
                .sorted()
                .distinct()
                .map(this::get)
                .filter(Objects::nonNull)
                .filter(ShareEntry::isClosed)
                .map(share -> share.withFiller(0))
                .toList();
        return opened.isEmpty() ? this : with(opened);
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
    void write(ByteWriter out, long known) {
        out.writeVarint(known).writeVarint(revision);
        deleted.write(out);
        out.writeList(
                rows.stream().filter(row -> row.revision > known).toList(),
                (Row row, ByteWriter list) -> row.share.write(list.writeVarint(row.revision)));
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
        return next <= revision ? this : changed(next, nextDeleted, changed);
    }

    /** Takes rows in the order of their ids. New ids are above all others, so that order is kept. */
    private Shares changed(long nextRevision, IdRanges nextDeleted, List<Row> changed) {
        List<Row> all = new ArrayList<>(rows);
        TreeEditor<ShareEntry> names = byName.edit();
        TreeEditor<ShareEntry> naturalKeys = byNaturalKey.edit();
        // Old names go first, as an update may bring a later share of the same name.
        IdRanges gone = nextDeleted.minus(deleted);
        long nextBytes = heapBytes;
        for (ShareEntry share :
                stream().filter(share -> gone.contains(share.id())).toList()) {
            Key key = Key.of(share.name());
            Key naturalKey = NaturalOrder.keyOf(share.name());
            names.remove(key);
            naturalKeys.remove(naturalKey);
            nextBytes -= heapBytesOf(share.name(), key, naturalKey);
        }
        for (Row row : changed) {
            Key key = Key.of(row.share.name());
            Key naturalKey = NaturalOrder.keyOf(row.share.name());
            int place = rowOf(row.share.id());
            if (place < 0) {
                all.add(row);
                nextBytes += heapBytesOf(row.share.name(), key, naturalKey);
            } else {
                all.set(place, row);
            }
            names.put(key, row.share);
            naturalKeys.put(naturalKey, row.share);
        }
        all.removeIf(row -> gone.contains(row.share.id()));
        return new Shares(nextRevision, nextDeleted, all, names.freeze(), naturalKeys.freeze(), nextBytes);
    }
}
