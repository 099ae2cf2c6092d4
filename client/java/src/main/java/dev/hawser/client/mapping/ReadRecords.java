package dev.hawser.client.mapping;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.Values;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which records the library has read, and for each the stored fields if some are hidden from it. A record has no
 * room for those itself, and may be put anywhere at any later time, so they are kept here for as long as it lives. Any thread may use this.
 *
 * <p>There is one for each {@linkplain RecordCodec#family family}. Once the process has met hidden parts in a family, its records with nothing
 * hidden are remembered too: they are known to be copies of no other, where equal ones that the application built are not. Until then they
 * count as built, which can refuse none of them, and spares each a weak reference that costs twice as much as all else in a read.
 */
final class ReadRecords {
    /** A copy of less costs no more than the search for an equal one. */
    private static final int SHARED_FROM_BYTES = 256;

    private static final WeakIdentityMap<Origin> ORIGINS = new WeakIdentityMap<>();

    /** Lets equal reads share one copy of large fields. */
    private static final Map<Copy, WeakReference<Copy>> COPIES = new WeakHashMap<>();

    private static final AtomicInteger HIDING_FAMILIES = new AtomicInteger();

    private static final ByClass<ReadRecords> BY_CLASS = new ByClass<>() {
        @Override
        protected ReadRecords computeValue(Class<?> type) {
            Class<?> family = RecordCodec.familyOf(type);
            return family.equals(type) ? new ReadRecords() : get(family);
        }
    };

    /** The first record of the family in which the process has met what a copy would lose, in words. */
    private volatile @Nullable String outdatedBy;

    private volatile boolean remembersAny;
    private volatile boolean remembersAll;

    /** Is set last, so that whoever sees it also sees the higher count, and whoever sees that count remembers all. */
    private volatile boolean isCounted;

    /**
     * What a record was read from.
     *
     * @param stored its fields, or none unless a part of them is hidden
     * @param changed the fields that the application has set since
     */
    record Origin(Copy stored, Set<String> changed) {
        static final Origin HIDES_NOTHING = new Origin(new Copy(Fields.NONE, 0), Set.of());

        boolean hides() {
            return stored.fields().length > 0;
        }

        Slice fields() {
            return Slice.of(stored.fields());
        }

        Origin changing(String field) {
            Set<String> all = new HashSet<>(changed);
            all.add(field);
            return hides() ? new Origin(stored, all) : this;
        }
    }

    private ReadRecords() {}

    /** Returns that of the type's family. */
    static ReadRecords of(Class<?> type) {
        return BY_CLASS.get(type);
    }

    /** Returns a number that rises when the process first meets hidden parts in a family, and when a family becomes outdated. */
    static int hidingFamilies() {
        return HIDING_FAMILIES.get();
    }

    void onHiddenParts() {
        if (isCounted) {
            return;
        }
        synchronized (this) {
            if (!isCounted) {
                remembersAll = true;
                HIDING_FAMILIES.incrementAndGet();
                isCounted = true;
            }
        }
    }

    /** From now on, no built record of the family is stored unless it is declared new. A run that has stored one runs again. */
    synchronized void onOutdated(String by) {
        if (outdatedBy == null) {
            onHiddenParts();
            outdatedBy = by;
            HIDING_FAMILIES.incrementAndGet();
        }
    }

    @Nullable
    String outdatedBy() {
        return outdatedBy;
    }

    boolean hasMetHiddenParts() {
        return remembersAll;
    }

    void remember(Object record, Origin origin) {
        if (!remembersAny) {
            remembersAny = true;
        }
        ORIGINS.put(record, origin, origin.hides());
    }

    /** Notes that a record was read from fields of which a part is hidden from it. */
    void rememberHiding(Object record, Slice fields) {
        remember(record, new Origin(copyOf(fields), Set.of()));
    }

    /** Returns what this very instance was read from, or null if it counts as built. */
    @Nullable
    Origin find(Object record) {
        return remembersAny ? ORIGINS.get(record) : null;
    }

    /** Does the same for a record of any family. */
    static @Nullable Origin originOf(Object record) {
        return of(record.getClass()).find(record);
    }

    /** Returns whether this very instance was read, and something is hidden from it at any depth. */
    static boolean hides(Object record) {
        Origin origin = hidingFamilies() > 0 ? originOf(record) : null;
        return origin != null && origin.hides();
    }

    private static Copy copyOf(Slice fields) {
        if (fields.length() < SHARED_FROM_BYTES) {
            return new Copy(Values.copy(fields), 0);
        }
        var sum = new CRC32C();
        sum.update(fields.array(), fields.offset(), fields.length());
        var copy = new Copy(Values.copy(fields), (int) sum.getValue());
        synchronized (COPIES) {
            Copy earlier = COPIES.computeIfAbsent(copy, WeakReference::new).get();
            return earlier != null ? earlier : copy;
        }
    }

    /** Stored fields, which are equal if their bytes are. */
    @SuppressWarnings("ArrayRecordComponent")
    record Copy(byte[] fields, int hash) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Copy that && Arrays.equals(fields, that.fields);
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }
}
