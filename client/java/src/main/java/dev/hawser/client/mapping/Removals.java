package dev.hawser.client.mapping;

import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.KnownFields;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the writes of one type of object to the rule that only a program which knows a field may remove it. The snapshot's objects are
 * judged here and in {@link RunRecords}, and later ones by the leader. Immutable.
 */
final class Removals {
    private final Codec codec;
    private final List<RecordCodec> records;
    private final KnownFields known;

    Removals(Codec codec) {
        this.codec = codec;
        records = Codecs.recordsIn(List.of(codec));
        KnownFields tree = treeOf(codec, new HashMap<>());
        known = tree == null ? KnownFields.ofRecord().add(ObjectMapper.PLAIN_FIELD, null) : tree;
    }

    /** Returns the object that a write is about to meet, if it may matter. */
    byte @Nullable [] look(ShareWriter share, Key key) {
        return share.look(key, this::hides);
    }

    /** Tells whether the object has anything that this version cannot show. It calls no code of the application. */
    boolean hides(byte @Nullable [] object) {
        return object != null
                && !ObjectMapper.isPlain(object)
                && (!(codec instanceof FieldsCodec fields)
                        || orIfDamaged(() -> fields.hidesInFields(ObjectMapper.fieldsIn(object))));
    }

    /** Notes that an object goes, of which {@link #hides} is true. */
    void noteRemoved(ShareWriter share, Key key, byte[] object) {
        noteRemoved(share, key, visitor -> visitObject(visitor, object));
    }

    /** Notes that a write replaces the stored value of one field. */
    void noteRemoved(ShareWriter share, Key key, Component field, Slice stored) {
        if (orIfDamaged(() -> field.hides(stored))) {
            noteRemoved(share, key, visitor -> visitor.visitValue(field.codec(), stored));
        }
    }

    private static void noteRemoved(ShareWriter share, Key key, Consumer<RecordVisitor> records) {
        records.accept((type, fields) -> {
            if (type == null || type.meet(fields)) {
                // The verdict holds only while that object is there.
                share.restOn(key);
                RunRecords.of(share.run()).noteRemoved(fields, () -> refusal(share, key, type, fields));
            }
        });
    }

    private static String refusal(ShareWriter share, Key key, @Nullable RecordCodec type, Slice fields) {
        String place = ObjectMapper.describe(share.base().name(), key);
        return type == null
                ? "This transaction removes a record in %s, whose type this version lacks. It has the fields %s. To drop it, use discard or overwrite."
                        .formatted(place, RecordCodec.namesIn(fields))
                : ("This transaction removes the %s in %s, which has %s. To keep that, store the record that this transaction has read or"
                                + " its Records.with copy, or use update or moveTo. To drop it, use discard or overwrite."
                                + " If you have removed a field, name it in @DroppedFields.")
                        .formatted(type.name(), place, type.describeHiddenIn(fields));
    }

    /** Notes the records in an object, or in the patch of one, that the run has written. */
    void noteStored(ShareWriter share, Encoding encoding, byte[] fields, boolean isPatch) {
        if (!encoding.hasCopiedHiddenParts()) {
            return;
        }
        encoding.plainCopies().forEach(RunRecords.of(share.run())::noteStored);
        RecordVisitor counter = (type, record) -> {
            if (type == null || type.hiddenIn(record).length > 0) {
                RunRecords.of(share.run()).noteStored(record);
            }
        };
        if (isPatch) {
            counter.visitComponents((RecordCodec) codec, Slice.of(fields));
        } else {
            visitObject(counter, fields);
        }
    }

    /** Notes that an object is dropped on purpose. The process has then met its unknown fields, and may hold a copy without them. */
    void noteDropped(ShareWriter share, Key key) {
        byte[] object = records.isEmpty() ? null : share.look(key, this::hasNewsIn);
        if (object != null && hides(object)) {
            visitObject(
                    (type, fields) -> {
                        if (type != null) {
                            var unused = type.meet(fields);
                        }
                    },
                    object);
        }
    }

    private boolean hasNewsIn(byte[] object) {
        boolean[] hasNews = {false};
        if (hides(object)) {
            visitObject((type, fields) -> hasNews[0] |= type != null && type.isOutdatedBy(fields), object);
        }
        return hasNews[0];
    }

    /** Has the leader deny the run's blind writes of the key if they would remove a field that has arrived since the snapshot. */
    void guard(ShareWriter share, Key key) {
        if (!hasReplaced(share, key)) {
            share.removesOnly(key, known);
        }
    }

    /** Returns whether the run has already put or deleted the whole object, so that nothing stored by others can be left. */
    static boolean hasReplaced(ShareWriter share, Key key) {
        for (Write earlier : share.writesTo(key)) {
            if (!(earlier instanceof Write.PatchIfPresent || earlier instanceof Write.Compute)) {
                return true;
            }
        }
        return false;
    }

    private void visitObject(RecordVisitor visitor, byte[] object) {
        if (codec instanceof FieldsCodec fields) {
            visitor.visitFields(fields, ObjectMapper.fieldsIn(object));
        } else {
            visitor.visit(null, Slice.of(object));
        }
    }

    private static boolean orIfDamaged(BooleanSupplier hides) {
        try {
            return hides.getAsBoolean();
        } catch (MalformedException beyondThisType) {
            return true;
        }
    }

    /** Returns the names in the records that a value of this mapping is or holds, or null if it has no records. */
    private static @Nullable KnownFields treeOf(Codec codec, Map<Codec, KnownFields> begun) {
        if (!(codec instanceof FieldsCodec)) {
            List<Codec> parts = codec.parts();
            // A map's last part is that of its values. The leader takes any field in its keys for unknown.
            KnownFields last = parts.isEmpty() ? null : treeOf(parts.get(parts.size() - 1), begun);
            return last != null || Codecs.recordsIn(parts).isEmpty() ? last : KnownFields.ofRecord();
        }
        KnownFields node = begun.get(codec);
        if (node != null) {
            return node;
        }
        node = codec instanceof RecordCodec ? KnownFields.ofRecord() : KnownFields.ofChoice();
        begun.put(codec, node);
        if (codec instanceof RecordCodec record) {
            for (Component component : record.components()) {
                node.add(component.field(), treeOf(component.codec(), begun));
            }
            for (String name : record.dropped()) {
                node.add(name, null);
            }
        } else {
            for (Codec choice : codec.parts()) {
                node.add(((RecordCodec) choice).name(), treeOf(choice, begun));
            }
        }
        return node;
    }
}
