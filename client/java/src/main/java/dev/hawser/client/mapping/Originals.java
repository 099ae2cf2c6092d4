package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.values.CollectionKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one run of a transaction, whether a record that the application built may be stored. For one thread.
 *
 * <p>A built record may be a copy of any record of its type that the run has read, replaced or deleted, and a copy lacks the original's
 * hidden parts. So it is stored only if its identity names the original, or if none of the possible originals has such parts. Place and
 * likeness are never taken as evidence. A record that is removed after the built one was written is held to the same rule, since its
 * values may have reached the application by another way.
 */
final class Originals {
    private final IdentityHashMap<Class<?>, Family> families = new IdentityHashMap<>(2);

    /** Objects that hide nothing. They matter only as rivals of one that does, so they are not looked into before such a one is met. */
    private final List<Runnable> deferred = new ArrayList<>(0);

    /** Deletes whose objects have not been looked up. Those matter only to a run that writes a built record. */
    private final List<Runnable> deletes = new ArrayList<>(0);

    /** The objects that the run has removed, whole or in part, without reading them. */
    private final List<BlindRemoval> blindRemovals = new ArrayList<>(0);

    private boolean metHiddenParts;
    private boolean metBuiltRecord;

    /** An object's place in the run. */
    record Place(ShareWriter share, Key key) {
        /** Makes the run's outcome depend on the object, as a verdict has rested on it. */
        void read() {
            share.restOn(key);
        }

        @Override
        public String toString() {
            return share.base().name() + ":" + CollectionKey.describe(key);
        }
    }

    private record BlindRemoval(ShareWriter share, Key key, Set<Class<?>> families) {}

    /**
     * A stored record that the run has met.
     *
     * @param hidden the fields that a copy would lack
     * @param place null if it was met inside a record that had been read earlier
     */
    private record Original(
            RecordCodec type,
            Slice fields,
            ByteBuffer hidden,
            @Nullable Place place) {
        boolean hides() {
            return hidden.hasRemaining();
        }

        void read() {
            if (place != null) {
                place.read();
            }
        }

        MappingException refusal(RecordCodec built, String reason) {
            read();
            return built.refusal("may be a copy of the " + type.name() + (place == null ? "" : " in " + place)
                    + ". It would lose what this version cannot see of its fields "
                    + RecordCodec.namesIn(hidden.array())
                    + ". " + reason);
        }
    }

    /** What the run has done with the records of one type, or with all the choices of a sealed one. */
    private static final class Family {
        /** For each identity, the originals that differ in their hidden parts. Two are enough to know that there are several. */
        Map<ByteBuffer, List<Original>> byIdentity = Map.of();

        /** For each identity, the hidden parts that a built record was written with. */
        Map<ByteBuffer, ByteBuffer> written = Map.of();

        boolean hasWrittenWithoutIdentity;
        boolean hasBuiltRecord;

        @Nullable
        Original firstHiding;

        @Nullable
        Original firstHidingWithoutIdentity;

        Map<ByteBuffer, ByteBuffer> writtenToAddTo() {
            written = written.isEmpty() ? new HashMap<>(2) : written;
            return written;
        }
    }

    static Originals of(ShareWriter share) {
        return share.run().get(Originals.class, Originals::new);
    }

    /** Notes stored records that hide nothing, given a way to visit them. */
    void noteClean(Place place, Consumer<RecordVisitor> records) {
        if (metHiddenParts) {
            noteRead(place, records);
        } else {
            deferred.add(() -> noteRead(place, records));
        }
    }

    /** Notes stored records that the run has read. */
    void noteRead(@Nullable Place place, Consumer<RecordVisitor> records) {
        note(place, records, false);
    }

    /** Notes stored records that are about to be replaced or deleted, and throws if an earlier write may have been a copy of one. */
    void noteRemoved(Place place, Consumer<RecordVisitor> records) {
        note(place, records, true);
    }

    /**
     * Notes a write that removes whatever records of these families an object has at commit. The snapshot may not show their hidden parts
     * yet, so the key counts as read if the run also stores a built record of one of them.
     */
    void noteBlindRemoval(ShareWriter share, Key key, Set<Class<?>> held) {
        for (Class<?> type : held) {
            Family family = families.get(type);
            if (family != null && family.hasBuiltRecord) {
                share.restOn(key);
                return;
            }
        }
        blindRemovals.add(new BlindRemoval(share, key, held));
    }

    /** Runs the look-up of a deleted object as soon as the run has a built record, which may be now. */
    void onceRecordIsBuilt(Runnable lookUp) {
        if (metBuiltRecord) {
            lookUp.run();
        } else {
            deletes.add(lookUp);
        }
    }

    /** Notes the records in a field of a record that was read at any time, and is being written. */
    void noteCarried(Codec field, Slice stored) {
        noteRead(null, visitor -> visitor.visitValue(field, stored));
    }

    /** Returns the stored fields whose hidden parts a built record takes, or null if it is new. Throws if that is not certain. */
    @Nullable
    Slice sourceOf(RecordCodec type, Object built) {
        if (!metBuiltRecord) {
            metBuiltRecord = true;
            deletes.forEach(Runnable::run);
        }
        Family family = familyOf(type);
        if (!family.hasBuiltRecord) {
            family.hasBuiltRecord = true;
            for (BlindRemoval removal : blindRemovals) {
                if (removal.families().contains(type.family())) {
                    removal.share().restOn(removal.key());
                }
            }
        }
        ByteBuffer identity = type.identityOf(built);
        Original unidentified = identity == null ? family.firstHiding : family.firstHidingWithoutIdentity;
        if (unidentified != null) {
            throw unidentified.refusal(type, "No identity tells the two apart.");
        }
        List<Original> namesakes = identity == null ? List.of() : family.byIdentity.getOrDefault(identity, List.of());
        for (Original original : namesakes) {
            if (original.hides()) {
                if (namesakes.size() > 1 || !original.type().type().equals(type.type())) {
                    namesakes.forEach(Original::read);
                    throw original.refusal(type, "Records that differ in those have the same identity.");
                }
                original.read();
                family.writtenToAddTo().putIfAbsent(identity, original.hidden());
                return original.fields();
            }
        }
        type.requireNoTrace(built, identity);
        if (identity == null) {
            family.hasWrittenWithoutIdentity = true;
        } else {
            family.writtenToAddTo().put(identity, RecordCodec.NOTHING_HIDDEN);
        }
        return null;
    }

    boolean hasMetHiddenParts() {
        return metHiddenParts;
    }

    boolean hasBuiltRecordOfHidingFamily() {
        return families.entrySet().stream()
                .anyMatch(met -> met.getValue().hasBuiltRecord
                        && ReadRecords.of(met.getKey()).hasMetHiddenParts());
    }

    /** Tells whether a record may be a copy of one with hidden parts that was met, even if its identity has been changed. */
    boolean mayHaveLostParts(RecordCodec type, @Nullable ByteBuffer identity) {
        Family family = familyOf(type);
        List<Original> namesakes = identity == null ? null : family.byIdentity.get(identity);
        return namesakes == null
                ? family.firstHiding != null
                : namesakes.stream().anyMatch(Original::hides);
    }

    private void note(@Nullable Place place, Consumer<RecordVisitor> records, boolean removed) {
        if (!metHiddenParts) {
            metHiddenParts = true;
            deferred.forEach(Runnable::run);
            deferred.clear();
        }
        records.accept((type, fields) -> add(new Original(type, fields, type.hiddenIn(fields), place), removed));
    }

    private void add(Original original, boolean removed) {
        RecordCodec type = original.type();
        Family family = familyOf(type);
        ByteBuffer identity = type.identityIn(original.fields());
        if (identity != null) {
            family.byIdentity = family.byIdentity.isEmpty() ? new HashMap<>() : family.byIdentity;
            List<Original> namesakes = family.byIdentity.computeIfAbsent(identity, any -> new ArrayList<>(1));
            if (namesakes.size() < 2
                    && namesakes.stream().noneMatch(other -> other.hidden().equals(original.hidden()))) {
                namesakes.add(original);
            }
        }
        if (!original.hides()) {
            return;
        }
        ReadRecords.of(type.family()).onHiddenParts();
        family.firstHiding = Objects.requireNonNullElse(family.firstHiding, original);
        if (identity == null) {
            family.firstHidingWithoutIdentity = Objects.requireNonNullElse(family.firstHidingWithoutIdentity, original);
        }
        boolean mayBeCopied = family.hasWrittenWithoutIdentity
                || (identity == null
                        ? !family.written.isEmpty()
                        : !family.written
                                .getOrDefault(identity, original.hidden())
                                .equals(original.hidden()));
        if (removed && mayBeCopied) {
            throw original.refusal(type, "This transaction wrote the one before it removed the other.");
        }
    }

    private Family familyOf(RecordCodec type) {
        return families.computeIfAbsent(type.family(), any -> new Family());
    }
}
