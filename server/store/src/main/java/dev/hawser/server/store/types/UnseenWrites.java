package dev.hawser.server.store.types;

import dev.hawser.kernel.bytes.Bytes;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyHash;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.KeyForm;
import dev.hawser.kernel.values.LostTypes;
import dev.hawser.kernel.values.Narrowing;
import dev.hawser.server.store.log.Obstacle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A client checks a blind write against its snapshot: that its type of key is its map's, and that it loses no fields, digits or types of what it replaces or has sampled. This
 * finds the later writes that such a check could not see. The attempt then loses as in any conflict, and its next run sees them. It lives and
 * dies with a term.
 *
 * <p><b>Why no map gets two types of key.</b> Of two attempts that would fill it with different types, the leader decides one first. If that is
 * in the other's snapshot, the other's client has refused. If not, it has been written since or is still prepared, and both are found here.
 * Keys that the snapshot has are no obstacle, so a map that has two types from an earlier release can be restored.
 */
public final class UnseenWrites {
    private static final int SLOTS = 1 << 15;
    private static final int FIRST_KEYS = 8;

    /** By the code of a kind, a bit for each kind that differs from it only in its type of key. */
    private final int[] rivalKinds = new int[' '];

    /** By the hash of a collection's name, a bit for each kind that an attempt of this term would write. Nearly all names have one type. */
    private final short[] usedKinds = new short[SLOTS];

    /** By the hash of a collection, a key that it has had. While that is there, it spares a search in the order of the keys. */
    private final @Nullable Key[] witnesses = new Key[1 << 10];

    private final DecidedWrites decided;

    /** The writes up to this time may be missing from the used kinds. */
    private long unnotedThrough;

    /** Whether a collection had keys of another type when an old snapshot first met it. The used kinds have all later writes. */
    private final Map<InShare, Boolean> hadRivals = new HashMap<>();

    private record InShare(int share, Key prefix) {}

    /** Takes the group's last time before the term, and the attempts that were prepared then. */
    public UnseenWrites(DecidedWrites decided, long last, List<Attempt> prepared) {
        this.decided = decided;
        unnotedThrough = last;
        for (CollectionKind kind : CollectionKind.values()) {
            kind.withOtherKeys().forEach(rival -> rivalKinds[kind.code()] |= 1 << rival.code());
        }
        for (Attempt attempt : prepared) {
            for (Part part : attempt.parts()) {
                part.writes()
                        .forEach(write -> mayMeetOtherKeyType(
                                part.share(),
                                write.key().bytes(),
                                0,
                                write.key().length(),
                                Long.MAX_VALUE));
            }
        }
    }

    /** Notes that a share arrives, whose keys were written up to the time. */
    public void noteArrival(long time) {
        unnotedThrough = Math.max(unnotedThrough, time);
        hadRivals.clear();
    }

    /** Notes a key that is to be written. Returns false only if no key of another type has been written or prepared since the snapshot. */
    public boolean mayMeetOtherKeyType(int share, byte[] key, int from, int to, long snapshot) {
        long hash = 0;
        int end = from;
        for (int inName = Long.BYTES; inName == Long.BYTES && end < to; end += inName) {
            long word = Bytes.wordAt(key, end, to - end);
            // A name ends at the first byte below a space, which has none of its three high bits.
            inName = Long.numberOfLeadingZeros(~(word | word << 1 | word << 2) & 0x8080_8080_8080_8080L) / Byte.SIZE;
            hash = 31 * hash + (inName == 0 ? 0 : word >>> (Long.SIZE - Byte.SIZE * inName));
        }
        int rivals = end < to ? rivalKinds[key[end]] : 0;
        if (rivals == 0) {
            return false;
        }
        int slot = KeyHash.of(hash) & (SLOTS - 1);
        usedKinds[slot] = (short) (usedKinds[slot] | (1 << key[end]));
        return (usedKinds[slot] & rivals) != 0 || (snapshot < unnotedThrough && hadRivals(share, key, from, to));
    }

    private boolean hadRivals(int share, byte[] key, int from, int to) {
        CollectionKey collection = CollectionKey.owning(Key.wrap(Arrays.copyOfRange(key, from, to)));
        if (collection == null) {
            return false;
        } else if (hadRivals.size() >= SLOTS) {
            hadRivals.clear();
        }
        return hadRivals.computeIfAbsent(
                new InShare(share, collection.prefix()),
                unused -> collection.rangesOfOtherTypes().stream()
                        .anyMatch(other -> decided.appliedShare(share).objects().firstIn(other) != null));
    }

    public @Nullable Obstacle obstacleTo(Attempt attempt) {
        for (Part part : attempt.parts()) {
            Key extended = UnknownFields.firstRemovedBy(part, attempt.snapshot(), decided);
            if (extended != null) {
                return Obstacle.lasting(Denial.Reason.CONFLICT, part.share(), extended);
            }
            Map<Key, Set<String>> floats = new HashMap<>();
            Set<Key> sampled = new HashSet<>();
            Map<Key, List<byte[]>> carried = Map.of();
            for (Guard guard : part.guards()) {
                if (guard instanceof Guard.FloatField field) {
                    floats.computeIfAbsent(field.key(), any -> new HashSet<>()).add(field.name());
                } else if (guard instanceof Guard.KeysOfForm keys) {
                    Obstacle obstacle = otherFormIn(part.share(), keys.form(), attempt.snapshot());
                    if (obstacle != null) {
                        return obstacle;
                    }
                } else if (guard instanceof Guard.SampledTypes sample && sampled.add(sample.key())) {
                    carried = sampled.size() == 1 ? carriedByCollection(part) : carried;
                    Key first = retypedFirst(
                            part.share(), sample, carried.getOrDefault(sample.key(), List.of()), attempt.snapshot());
                    if (first != null) {
                        return Obstacle.lasting(Denial.Reason.CONFLICT, part.share(), first);
                    }
                }
            }
            KeyRange checked = null;
            Set<Key> busyPuts = new HashSet<>();
            for (Write write : part.writes()) {
                Key key = write.key();
                // A key's second put replaces only the first, and comparing each with a large object could take
                // minutes.
                boolean isSpared = write instanceof Change.Put
                        && (decided.writtenAfter(part.share(), key, attempt.snapshot()) == null || !busyPuts.add(key));
                if (!isSpared && mayNarrow(part.share(), write, floatsAt(key, floats), attempt.snapshot())) {
                    return Obstacle.lasting(Denial.Reason.CONFLICT, part.share(), key);
                }
                boolean needsCheck = !(write instanceof Change.Delete)
                        && mayMeetOtherKeyType(part.share(), key.bytes(), 0, key.length(), attempt.snapshot())
                        && (checked == null || !checked.contains(key));
                CollectionKey collection = needsCheck ? CollectionKey.owning(key) : null;
                if (collection != null) {
                    checked = collection.range();
                    Obstacle obstacle = otherKeyTypeIn(part.share(), collection, key, attempt.snapshot());
                    if (obstacle != null) {
                        return obstacle;
                    }
                }
            }
        }
        return null;
    }

    private static Map<Key, List<byte[]>> carriedByCollection(Part part) {
        Map<Key, List<byte[]>> carried = new HashMap<>();
        for (Write write : part.writes()) {
            CollectionKey collection = CollectionKey.owning(write.key());
            if (collection != null) {
                carried.computeIfAbsent(collection.prefix(), any -> new ArrayList<>())
                        .add(write.carriedFields());
            }
        }
        return carried;
    }

    /** Returns the first key of the sampled range, if since the snapshot it has been given a type that one of the writes may have lost. */
    private @Nullable Key retypedFirst(int share, Guard.SampledTypes sample, List<byte[]> writes, long snapshot) {
        Key first = writes.isEmpty() ? null : decided.share(share).objects().firstIn(sample.range());
        byte[] object = first == null
                        || !KeyRange.withPrefix(sample.key()).contains(first)
                        || decided.writtenAfter(share, first, snapshot) == null
                ? null
                : decided.share(share).objectAt(first);
        return object != null && LostTypes.mayBeIn(writes, object, sample.types()) ? first : null;
    }

    private static Set<String> floatsAt(Key key, Map<Key, Set<String>> byPrefix) {
        CollectionKey collection = byPrefix.isEmpty() ? null : CollectionKey.owning(key);
        return collection == null ? Set.of() : byPrefix.getOrDefault(collection.prefix(), Set.of());
    }

    public boolean mayNarrow(int share, Write write, Set<String> floats, long snapshot) {
        // A client sends a plain patch only for an object that it has read.
        boolean isBlindPatch = write.isPatch() && !(write instanceof Change);
        byte[] fields = write.carriedFields();
        if (!(isBlindPatch || write instanceof Change.Put)
                || fields.length == 0
                || decided.writtenAfter(share, write.key(), snapshot) == null) {
            return false;
        }
        byte[] object = decided.share(share).objectAt(write.key());
        return object != null
                && (LostTypes.mayBeIn(fields, object)
                        || putsPlainValueOverRecord(write, object)
                        || (isBlindPatch && Narrowing.mayBeIn(fields, write instanceof Write.Replace, floats, object)));
    }

    /** A plain value is the one field with the empty name, which sorts first. Its writer knows no other, and needs no guard to say so. */
    private static boolean putsPlainValueOverRecord(Write write, byte[] object) {
        return write instanceof Change.Put put
                && put.object()[0] == 0
                && Fields.find(object, "") == null
                && object.length > 0;
    }

    /** A collection may have been filled in another form if its first keys are all of one, and all later than the snapshot. */
    private @Nullable Obstacle otherFormIn(int share, KeyForm form, long snapshot) {
        int slot = (31 * share + form.prefix().hashCode()) & (witnesses.length - 1);
        Key witness = witnesses[slot];
        KeyRange range = form.range();
        if (witness != null
                && range.contains(witness)
                && decided.share(share).sizeOf(witness) >= 0
                && form.admits(witness)) {
            return null;
        }
        Key misfit = null;
        var keys = decided.share(share).objects().scan(range);
        for (int seen = 0; seen < FIRST_KEYS && keys.next(); seen++) {
            if (decided.writtenAfter(share, keys.key(), snapshot) == null || form.admits(keys.key())) {
                witnesses[slot] = keys.key();
                return null;
            }
            misfit = keys.key();
        }
        if (misfit != null) {
            return Obstacle.lasting(Denial.Reason.CONFLICT, share, misfit);
        }
        DecidedWrites.Mark mark = decided.writeMarkIn(share, range, key -> !form.admits(key));
        return mark == null ? null : waitFor(mark, share, mark.key());
    }

    private static Obstacle waitFor(DecidedWrites.Mark rival, int share, Key key) {
        return rival.isParked() ? Obstacle.lasting(Denial.Reason.IN_DOUBT, share, key) : Obstacle.passing(share, key);
    }

    private @Nullable Obstacle otherKeyTypeIn(int share, CollectionKey collection, Key key, long snapshot) {
        for (KeyRange other : collection.rangesOfOtherTypes()) {
            DecidedWrites.Mark mark = decided.writeMarkIn(share, other, any -> true);
            boolean isFilled = decided.writtenAfter(share, other, snapshot) != null && hasAny(share, other);
            if ((mark == null && !isFilled) || hasAny(share, collection.range())) {
                continue;
            } else if (mark == null || isFilled) {
                return Obstacle.lasting(Denial.Reason.CONFLICT, share, key);
            }
            return waitFor(mark, share, key);
        }
        return null;
    }

    private boolean hasAny(int share, KeyRange range) {
        return decided.share(share).objects().firstIn(range) != null;
    }
}
