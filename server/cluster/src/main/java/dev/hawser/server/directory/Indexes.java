package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The indexes that operators have ordered, and the rules that keep the shares of a unique one together. A group's log has those that the
 * group enforces, so that they hold whatever a later leader has heard.
 *
 * @param orderedAt rises with each order, as that of {@link ReadOnly} does
 */
public record Indexes(long orderedAt, List<IndexEntry> all) {
    public static final Indexes NONE = new Indexes(0, List.of());

    /** Each costs every commit on its shares some time. */
    private static final int MAX_COUNT = 32;

    public @Nullable IndexEntry named(String name) {
        return all.stream()
                .filter(index -> index.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    /** Returns a unique index that keeps the share in its home, or null if the share may be anywhere. */
    public @Nullable IndexEntry pinning(String share) {
        return all.stream()
                .filter(index -> index.isUnique() && index.covers(share))
                .findFirst()
                .orElse(null);
    }

    /** Returns the unique ones of a group. */
    public Indexes enforcedBy(int group) {
        return new Indexes(
                orderedAt, all.stream().filter(index -> index.home() == group).toList());
    }

    /** Returns the later of the two. Under one order, a group only comes to enforce more. */
    public Indexes orLater(Indexes other) {
        return other.orderedAt > orderedAt || (other.orderedAt == orderedAt && other.all.containsAll(all))
                ? other
                : this;
    }

    /** Adds an index, unless that very one is there. */
    Indexes with(IndexDefinition wanted, long time, Directory directory) {
        wanted.check();
        IndexEntry namesake = named(wanted.name());
        if (namesake != null) {
            Refusal.unless(
                    IndexDefinition.of(namesake).equals(wanted),
                    "another index is called '%s'; drop it first, or use another name",
                    wanted.name());
            return this;
        }
        Refusal.unless(all.size() < MAX_COUNT, "a cluster has at most %d indexes; drop one", MAX_COUNT);
        long serial = Math.max(time, orderedAt + 1);
        int home = wanted.unique() ? homeFor(wanted.pattern(), directory) : 0;
        var entry = new IndexEntry(wanted.name(), serial, wanted.pattern(), wanted.map(), wanted.field(), home);
        return new Indexes(serial, Stream.concat(all.stream(), Stream.of(entry)).toList());
    }

    private int homeFor(String pattern, Directory directory) {
        List<ShareEntry> shares = directory.shares().stream()
                .filter(share -> NamePatterns.matches(pattern, share.name()))
                .toList();
        List<IndexEntry> overlapping = all.stream()
                .filter(index -> index.isUnique() && NamePatterns.overlap(index.pattern(), pattern))
                .toList();
        int preferred = Math.max(Merges.SURVIVOR, directory.colocations().homeFor(pattern, directory.layout()));
        int home = shares.isEmpty()
                ? (overlapping.isEmpty() ? preferred : overlapping.get(0).home())
                : shares.get(0).group();
        for (ShareEntry share : shares) {
            Refusal.unless(!share.isMoving(), "'%s' is moving; create the index once that has ended", share.name());
            Refusal.unless(
                    share.group() == home,
                    "a unique index needs all its shares in one group, but '%s' is in group %d and '%s' in group %d; see 'hawser colocate', 'hawser move' and 'hawser merge'",
                    shares.get(0).name(),
                    home,
                    share.name(),
                    share.group());
        }
        for (IndexEntry other : overlapping) {
            Refusal.unless(
                    other.home() == home,
                    "this index needs its shares in group %d, but the unique index '%s' may cover some too, and needs them in group %d; drop that, and create it again after this one",
                    home,
                    other.name(),
                    other.home());
        }
        if (home != Merges.SURVIVOR) {
            directory.layout().merges().refuseIfUnderWay("only group 1 can have a unique index");
        }
        return home;
    }

    Indexes without(String name, long time) {
        Refusal.unless(named(name) != null, "there is no index '%s'", name);
        return new Indexes(
                Math.max(time, orderedAt + 1),
                all.stream().filter(index -> !index.name().equals(name)).toList());
    }

    /** Returns the group in which a new share must be, or 0 if any will do. */
    int homeOfNew(String share) {
        IndexEntry pin = pinning(share);
        if (pin == null) {
            return 0;
        }
        admit(share, pin.home());
        return pin.home();
    }

    /** Refuses to let the share be in the group, if a unique index needs it in another. */
    void admit(String share, int group) {
        for (IndexEntry index : all) {
            Refusal.unless(
                    !index.isUnique() || index.home() == group || !index.covers(share),
                    "the unique index '%s' needs '%s' in group %d, so it cannot be in group %d",
                    index.name(),
                    share,
                    index.home(),
                    group);
        }
    }

    boolean allowMerge() {
        return all.stream().allMatch(IndexEntry::allowsMerge);
    }

    void admitMerge() {
        for (IndexEntry index : all) {
            Refusal.unless(
                    index.allowsMerge(),
                    "the unique index '%s' keeps its shares in group %d; drop it, merge, and create it again",
                    index.name(),
                    index.home());
        }
    }

    public void write(ByteWriter out) {
        out.writeVarint(orderedAt).writeList(all, IndexEntry::write);
    }

    public static Indexes read(ByteReader in) {
        return new Indexes(in.readVarint(), in.readList(IndexEntry::read));
    }
}
