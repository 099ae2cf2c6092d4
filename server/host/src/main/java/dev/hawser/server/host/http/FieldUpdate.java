package dev.hawser.server.host.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.compute.ComputeException;
import dev.hawser.kernel.compute.FieldType;
import dev.hawser.kernel.compute.Op;
import dev.hawser.kernel.compute.Operands;
import dev.hawser.kernel.compute.Program;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.KnownFields;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import dev.hawser.server.json.TypedJson;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A write that sets or computes some fields of a record. HTTP declares no types, so a field that it computes with must be stored. */
final class FieldUpdate {
    static final List<String> MEMBERS = List.of("set", "add", "max", "min", "onlyIf", "atLeast", "atMost", "returning");

    private record Term(String field, Op op, @Nullable Object operand, boolean isReversed) {}

    final byte[] patch;
    final byte[] onlyIf;

    private final List<Term> terms = new ArrayList<>();
    private final NavigableSet<byte[]> names = new TreeSet<>(Arrays::compareUnsigned);

    /** Reads the members that are an update's. */
    FieldUpdate(Arguments write) {
        patch = fieldsIn(write, "set");
        onlyIf = fieldsIn(write, "onlyIf");
        requireSameMember();
        addTerms(write, "atLeast", Op.AT_MOST, true);
        addTerms(write, "atMost", Op.AT_MOST, false);
        addTerms(write, "add", Op.PLUS, false);
        addTerms(write, "max", Op.MAX, false);
        addTerms(write, "min", Op.MIN, false);
        JsonNode returning = write.members().path("returning");
        TypedJson.require(
                !write.has("returning")
                        || (returning.isArray() && returning.valueStream().allMatch(JsonNode::isTextual)),
                "\"returning\" must be a list of names");
        returning.forEach(name -> terms.add(new Term(name.textValue(), Op.RETURN, null, false)));
        for (Term term : terms) {
            TypedJson.require(
                    term.op == Op.AT_MOST || Fields.find(patch, term.field) == null,
                    "an update cannot both set a field and compute or return it");
            byte[] name = Values.utf8(term.field);
            TypedJson.require(
                    name.length > 0 && name.length <= Program.MAX_NAME_BYTES,
                    "a computed field's name has 1 to 255 bytes");
            names.add(name);
        }
        TypedJson.require(
                names.size() <= Program.MAX_FIELDS && 4 * terms.size() <= Program.MAX_INSTRUCTIONS,
                "an update may have 32 comparisons, computations and returned values, of 16 fields");
    }

    private static byte[] expectedBy(byte[] conditions) {
        // The empty name is that of a plain value, which cannot be updated.
        ByteWriter fields = new ByteWriter().writeString("").writeBytes(Fields.NONE);
        forEach(
                conditions,
                (name, value) ->
                        fields.writeString(name).writeBytes(Tag.NULL.marks(value) ? Fields.NONE : Values.copy(value)));
        return fields.toArray();
    }

    /** The fields of one record of a sealed type would stay in another. A record that has no type yet may be given one. */
    private void requireSameMember() {
        Slice before = Fields.find(expectedBy(onlyIf), KnownFields.TYPE_FIELD);
        Slice after = Fields.find(patch, KnownFields.TYPE_FIELD);
        TypedJson.require(
                after == null || (before != null && (before.length() == 0 || Values.same(before, after))),
                "an update cannot change a $type. Put the whole value, or leave $type out of \"set\" and name it in \"onlyIf\"");
    }

    private static byte[] fieldsIn(Arguments write, String member) {
        byte[] fields = write.has(member) ? TypedJson.toObject(write.members().get(member)) : Fields.NONE;
        TypedJson.require(Fields.find(fields, "") == null, '"' + member + "\" must give fields their values");
        return fields;
    }

    private static void forEach(byte[] fields, BiConsumer<String, Slice> action) {
        for (var in = new ByteReader(fields); in.hasMore(); ) {
            action.accept(Values.text(in.readSlice()), in.readSlice());
        }
    }

    private void addTerms(Arguments write, String member, Op op, boolean isReversed) {
        forEach(fieldsIn(write, member), (name, value) -> {
            Object operand;
            try {
                operand = Operands.decode(value);
            } catch (MalformedException other) {
                operand = null;
            }
            TypedJson.require(operand != null, '"' + member + "\" takes only numbers, instants and durations");
            terms.add(new Term(name, op, operand, isReversed));
        });
    }

    /** Takes the patch and the conditions with their references resolved. */
    void write(CommitRun run, ShareWriter share, Key key, byte[] set, byte[] conditions, FieldNames knows) {
        byte[] expected = expectedBy(conditions);
        keepFields(run, share, key, set, expected, knows);
        Program program = terms.isEmpty() ? null : program(run.results.size());
        var guard = new Guard.Matches(key, expected);
        if (share.leavesGuardToLeader(key) && suitsLeader(program, share.likelyAtLeader(key))) {
            share.guard(guard);
            if (program != null) {
                share.addCondition(key, object -> guard.holdsFor(object) && !hasFalseGuard(program, object));
            }
            share.write(
                    program == null
                            ? new Write.PatchIfPresent(key, set)
                            : new Write.Compute(key, set, program.encode()));
        } else {
            byte[] object = run.read(share, key);
            if (!guard.holdsFor(object) || (program != null && hasFalseGuard(program, object))) {
                share.failGuard(key);
                return;
            }
            try {
                share.write(program == null ? new Write.PatchIfPresent(key, set) : computed(key, set, program, object));
            } catch (ComputeException failure) {
                run.checkLast(() -> {
                    throw new IllegalArgumentException(
                            "%s:%s cannot be updated, as %s."
                                    .formatted(
                                            share.base().name(),
                                            CollectionKey.describe(key),
                                            String.valueOf(failure.getMessage())
                                                    .replace("the any field", "the field")
                                                    .replace(", and has a default", "")),
                            failure);
                });
            }
        }
        if (program != null && program.returnsValues()) {
            run.results.add(share.run().addResult());
        }
    }

    /**
     * A field that is set may have held a record, whose fields go with it. And in a record of a sealed type that the program does not know, a
     * field's name may mean anything.
     */
    private static void keepFields(
            CommitRun run, ShareWriter share, Key key, byte[] set, byte[] expected, FieldNames knows) {
        boolean needsKnownMember = knows.hasMembers() && KnownFields.memberIn(Slice.of(expected)) == null;
        if (set.length == 0 && !needsKnownMember) {
            return;
        }
        var lost = new AtomicReference<List<List<String>>>(List.of());
        Predicate<byte @Nullable []> losesNone = object -> {
            lost.set(object == null ? List.of() : lostFrom(object, set, knows, needsKnownMember));
            return Objects.requireNonNull(lost.get()).isEmpty() || !run.takesRefutation();
        };
        boolean isOwn = share.writesTo(key).stream()
                .anyMatch(write -> write instanceof Change.Put || write instanceof Change.Delete);
        byte[] own = isOwn ? share.peek(key) : null;
        run.checkLast(() -> {
            if (!(isOwn ? losesNone.test(own) : share.passes(key, losesNone))) {
                throw Removals.refusal(
                        share.base().name(), key, Objects.requireNonNull(lost.get()), knows, "overwrite");
            }
        });
    }

    private static List<List<String>> lostFrom(byte[] object, byte[] set, FieldNames knows, boolean needsKnownMember) {
        String member = needsKnownMember ? KnownFields.memberIn(Slice.of(object)) : null;
        return member != null && !knows.members().has(member)
                ? List.of(List.of(KnownFields.TYPE_FIELD, member))
                : LostFields.of(object, Fields.merge(object, set), knows, Removals.MAX_NAMES_SHOWN);
    }

    /** The leader denies an attempt with an object on which the program fails. The next run then reads that, and can say why. */
    private static boolean suitsLeader(@Nullable Program program, byte @Nullable [] likely) {
        try {
            return program == null || program.run(likely) != null;
        } catch (ComputeException e) {
            return e.kind() == ComputeException.Kind.FALSE_GUARD;
        }
    }

    private static boolean hasFalseGuard(Program program, byte @Nullable [] object) {
        try {
            program.run(object);
            return false;
        } catch (ComputeException e) {
            return e.kind() == ComputeException.Kind.FALSE_GUARD;
        }
    }

    /** Values to be returned go into a program as constants, so that the cluster keeps them with the outcome. */
    private Write computed(Key key, byte[] set, Program program, byte @Nullable [] object) {
        Program.Result result = program.run(object);
        List<Program.Instruction> code = new ArrayList<>();
        forEach(result.returned(), (name, value) -> {
            code.add(new Program.Instruction(Op.CONSTANT, -1, Operands.decode(value)));
            code.add(new Program.Instruction(Op.RETURN, indexOf(name), null));
        });
        byte[] all = Fields.combine(result.patch(), set);
        return code.isEmpty()
                ? new Write.PatchIfPresent(key, all)
                : new Write.Compute(key, all, new Program(program.ordinal(), program.fields(), code).encode());
    }

    private Program program(int ordinal) {
        List<Program.Instruction> code = new ArrayList<>();
        for (Term term : terms) {
            int field = indexOf(term.field);
            var load = new Program.Instruction(Op.LOAD, field, null);
            var constant = new Program.Instruction(Op.CONSTANT, -1, term.operand);
            if (term.op == Op.RETURN) {
                code.addAll(List.of(load, new Program.Instruction(Op.RETURN, field, null)));
                continue;
            }
            code.addAll(term.isReversed ? List.of(constant, load) : List.of(load, constant));
            code.add(new Program.Instruction(term.op, -1, null));
            if (term.op != Op.AT_MOST) {
                code.add(new Program.Instruction(Op.STORE, field, null));
            }
        }
        return new Program(
                ordinal,
                names.stream()
                        .map(name -> new Program.Field(name, FieldType.ANY, Program.WhenAbsent.UNKNOWN))
                        .toList(),
                code);
    }

    private int indexOf(String field) {
        return names.headSet(Values.utf8(field)).size();
    }
}
