package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Cursor;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Tree;
import dev.hawser.kernel.keys.TreeEditor;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All shares, by id and by name. It is immutable, and later versions only add to it. */
public final class Shares {
    public static final Shares NONE = new Shares(List.of(), Tree.empty(), Tree.empty());

    /** The most shares that a cluster can have. Every server keeps all their names. */
    public static final int MAX_SHARES = 100_000;

    public static final int MAX_NAME_BYTES = 200;

    private final List<ShareEntry> byId;
    private final Tree<ShareEntry> byName;
    private final Tree<ShareEntry> byNaturalKey;

    /** By id. They are worked out when first asked for, as most versions are never asked. */
    private volatile int @Nullable [] ranks;

    private Shares(List<ShareEntry> byId, Tree<ShareEntry> byName, Tree<ShareEntry> byNaturalKey) {
        this.byId = byId;
        this.byName = byName;
        this.byNaturalKey = byNaturalKey;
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
        return byId.size();
    }

    public @Nullable ShareEntry get(int id) {
        return id >= 1 && id <= byId.size() ? byId.get(id - 1) : null;
    }

    public @Nullable ShareEntry get(String name) {
        return name.length() <= MAX_NAME_BYTES ? byName.get(Key.of(name)) : null;
    }

    /** Returns how many shares come before this one in the natural order of names. One that is not known here comes last. */
    public int rankOf(int id) {
        int[] known = ranks;
        if (known == null) {
            known = new int[count() + 1];
            Cursor<ShareEntry> cursor = byNaturalKey.scan(KeyRange.ORDINARY);
            for (int rank = 0; cursor.next(); rank++) {
                known[cursor.value().id()] = rank;
            }
            ranks = known;
        }
        return id < known.length ? known[id] : count();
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

    /** Returns the shares of one group, by id. */
    public List<ShareEntry> inGroup(int group) {
        return byId.stream().filter(share -> share.group() == group).toList();
    }

    /** Adds those that are missing. */
    Shares create(List<String> names, int groupCount, SharePlacement placement) {
        List<String> missing =
                names.stream().distinct().filter(name -> get(name) == null).toList();
        Refusal.unless(
                count() + missing.size() <= MAX_SHARES,
                "a cluster has at most %d shares; keep more objects in each",
                MAX_SHARES);
        missing.forEach(Shares::checkName);
        return plus(new Dealer(byId, byNaturalKey, groupCount).deal(missing, placement));
    }

    /** Writes the shares that come after the first {@code known}. */
    void write(ByteWriter out, int known) {
        int skipped = Math.min(known, count());
        out.writeVarint(skipped).writeVarint(count());
        for (ShareEntry share : byId.subList(skipped, count())) {
            out.writeString(share.name()).writeVarint(share.group());
        }
    }

    /** Adds what {@link #write} wrote, or returns null if that left out more shares than these. */
    @Nullable
    Shares read(ByteReader in) {
        int skipped = in.readInt();
        int total = in.readInt();
        ByteReader.require(total <= MAX_SHARES, "too many shares");
        List<ShareEntry> added = new ArrayList<>();
        for (long id = skipped + 1L; id <= total; id++) {
            var share = new ShareEntry((int) id, in.readString(), in.readInt());
            ByteReader.require(share.name().length() <= MAX_NAME_BYTES, "a share's name is too long");
            if (id > count()) {
                added.add(share);
            }
        }
        return skipped <= count() ? plus(added) : null;
    }

    private Shares plus(List<ShareEntry> added) {
        if (added.isEmpty()) {
            return this;
        }
        List<ShareEntry> all = new ArrayList<>(count() + added.size());
        all.addAll(byId);
        all.addAll(added);
        TreeEditor<ShareEntry> names = byName.edit();
        added.forEach(share -> names.put(Key.of(share.name()), share));
        TreeEditor<ShareEntry> naturalKeys = byNaturalKey.edit();
        added.forEach(share -> naturalKeys.put(NaturalOrder.keyOf(share.name()), share));
        return new Shares(all, names.freeze(), naturalKeys.freeze());
    }
}
