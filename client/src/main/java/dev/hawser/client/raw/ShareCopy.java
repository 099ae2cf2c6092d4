package dev.hawser.client.raw;

import dev.hawser.InDoubtException;
import dev.hawser.client.values.CollectionKey;
import dev.hawser.kernel.keys.Cursor;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.keys.Tree;
import dev.hawser.kernel.objects.Doubt;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** One share at one time. It never changes, and any thread may read it. Reading a key that is in doubt throws. */
public final class ShareCopy implements ShareReader {
    private final String name;
    private final Tree<byte[]> objects;

    /** Decoded on first use, since most copies are replaced unread. Racing threads compute the same immutable list. */
    private @Nullable List<Doubt> doubts;

    public ShareCopy(String name, Tree<byte[]> objects) {
        this.name = name;
        this.objects = objects;
    }

    public String name() {
        return name;
    }

    @Override
    public byte @Nullable [] get(Key key) {
        dependOn(key);
        return objects.get(key);
    }

    @Override
    public void scan(KeyRange range, BiPredicate<Key, byte[]> visitor) {
        Scans.visit(objects, range, visitor, this::dependOn);
    }

    @Override
    public void dependOn(Span span) {
        Key doubtful = firstInDoubt(span);
        if (doubtful != null) {
            throw new InDoubtException(name, CollectionKey.describe(doubtful));
        }
    }

    @Override
    public Tree<byte[]> tree() {
        return objects;
    }

    /** Returns a key of the span that is in doubt, or null if there is none. */
    public @Nullable Key firstInDoubt(Span span) {
        for (Doubt doubt : doubts()) {
            for (Span doubtful : doubt.spans()) {
                if (doubtful.overlaps(span)) {
                    return span.contains(doubtful.from()) ? doubtful.from() : span.from();
                }
            }
        }
        return null;
    }

    private List<Doubt> doubts() {
        List<Doubt> known = doubts;
        if (known == null) {
            List<Doubt> found = new ArrayList<>(0);
            for (Cursor<byte[]> cursor = objects.scan(Doubt.KEYS); cursor.next(); ) {
                found.add(Doubt.fromObject(cursor.value()));
            }
            known = List.copyOf(found);
            doubts = known;
        }
        return known;
    }
}
