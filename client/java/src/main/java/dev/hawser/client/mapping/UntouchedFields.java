package dev.hawser.client.mapping;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the components of a record that always show the argument which its constructor was given. Any other may be worked out from the
 * other fields, for some values only, and no trial of the constructor can rule that out. So this reads the record's class file, whose
 * format is in chapters 4 and 6 of the JVM's specification. What it cannot prove counts as touched.
 */
final class UntouchedFields {
    private static final int ILOAD = 0x15;
    private static final int ILOAD_0 = 0x1a;
    private static final int ALOAD_0 = 0x2a;
    private static final int ISTORE = 0x36;
    private static final int ISTORE_0 = 0x3b;
    private static final int IINC = 0x84;
    private static final int TABLESWITCH = 0xaa;
    private static final int LOOKUPSWITCH = 0xab;
    private static final int GETFIELD = 0xb4;
    private static final int PUTFIELD = 0xb5;
    private static final int WIDE = 0xc4;

    /** The length of each instruction, sixteen opcodes to a word. Those of the switches and of {@code wide} vary, and are zero here. */
    private static final String LENGTHS = ("1111111111111111 2323322222111111 1111111111111111 1111112222211111 "
                    + "1111111111111111 1111111111111111 1111111111111111 1111111111111111 1111311111111111 "
                    + "1111111113333333 3333333332001111 1133333335532311 3311043355")
            .replace(" ", "");

    private static final Findings NO_PROOF = new Findings(Set.of(), false);

    private static final ClassValue<Findings> BY_CLASS = new ClassValue<>() {
        @Override
        protected Findings computeValue(Class<?> type) {
            try (InputStream file =
                    type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
                return file == null || !type.isRecord()
                        ? NO_PROOF
                        : new UntouchedFields(file.readAllBytes()).find(type);
            } catch (IOException unreadable) {
                return NO_PROOF;
            }
        }
    };

    private record Findings(Set<String> untouched, boolean onlyStoresArguments) {}

    private final Map<Integer, String> texts = new HashMap<>();

    /** For each constant that refers to two others, the one that leads to its name. */
    private final Map<Integer, Integer> towardsName = new HashMap<>();

    /** By each method's name and descriptor. */
    private final Map<String, List<Instruction>> methods = new HashMap<>();

    /** The short and wide forms of a load or store have the opcode of the plain one for an {@code int}, and their variable as operand. */
    private record Instruction(int opcode, int operand) {}

    private UntouchedFields(byte[] classFile) throws IOException {
        var in = new DataInputStream(new ByteArrayInputStream(classFile));
        in.skipNBytes(8);
        readConstants(in);
        in.skipNBytes(6);
        in.skipNBytes(2L * in.readUnsignedShort());
        // Fields have the layout of methods, and no code.
        readMembers(in);
        readMembers(in);
    }

    static boolean has(Class<?> type, Shape.Property property) {
        if (Converter.of(type) != null) {
            return false;
        }
        // Kotlin stores each argument itself, and only a var can be assigned after that.
        return Shape.isKotlin(type)
                ? !property.isMutable()
                : BY_CLASS.get(type).untouched().contains(property.name());
    }

    /** Tells whether the constructor is the one that the compiler writes, which can reject nothing. */
    static boolean onlyStoresArguments(Class<?> type) {
        return Converter.of(type) == null && BY_CLASS.get(type).onlyStoresArguments();
    }

    private Findings find(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        List<Instruction> constructor = codeOf(
                "<init>",
                MethodType.methodType(
                        void.class,
                        Stream.of(components)
                                .<Class<?>>map(RecordComponent::getType)
                                .toList()));
        Set<String> untouched = new HashSet<>();
        int variable = 1;
        for (RecordComponent component : components) {
            String name = component.getName();
            List<Instruction> accessor = codeOf(name, MethodType.methodType(component.getType()));
            if (storesArgument(constructor, name, variable)
                    && accessor.size() == 3
                    && is(accessor.get(1), GETFIELD, name)) {
                untouched.add(name);
            }
            variable += component.getType() == long.class || component.getType() == double.class ? 2 : 1;
        }
        // It calls the constructor of Record with two instructions, stores each argument with three, and returns.
        return new Findings(
                untouched, untouched.size() == components.length && constructor.size() == 3 * components.length + 3);
    }

    private boolean storesArgument(List<Instruction> code, String field, int variable) {
        var loads = List.of(new Instruction(ILOAD, 0), new Instruction(ILOAD, variable));
        for (int i = 2; i < code.size(); i++) {
            if (is(code.get(i), PUTFIELD, field) && !code.subList(i - 2, i).equals(loads)) {
                return false;
            }
        }
        return !code.isEmpty() && !code.contains(new Instruction(ISTORE, variable));
    }

    private boolean is(Instruction instruction, int opcode, String field) {
        return instruction.opcode() == opcode
                && field.equals(texts.get(towardsName.get(towardsName.get(instruction.operand()))));
    }

    private List<Instruction> codeOf(String name, MethodType type) {
        return methods.getOrDefault(name + type.toMethodDescriptorString(), List.of());
    }

    private void readConstants(DataInputStream in) throws IOException {
        int count = in.readUnsignedShort();
        for (int index = 1; index < count; index++) {
            int tag = in.readUnsignedByte();
            switch (tag) {
                case 1 -> texts.put(index, in.readUTF());
                case 9 -> towardsName.put(index, in.readInt() & 0xffff);
                case 12 -> towardsName.put(index, in.readInt() >>> 16);
                case 7, 8, 16, 19, 20 -> in.skipNBytes(2);
                case 15 -> in.skipNBytes(3);
                case 3, 4, 10, 11, 17, 18 -> in.skipNBytes(4);
                case 5, 6 -> {
                    in.skipNBytes(8);
                    index++;
                }
                default -> throw new IOException("A constant has the unknown tag " + tag);
            }
        }
    }

    private void readMembers(DataInputStream in) throws IOException {
        for (int members = in.readUnsignedShort(); members > 0; members--) {
            in.skipNBytes(2);
            String member = texts.get(in.readUnsignedShort()) + texts.get(in.readUnsignedShort());
            for (int attributes = in.readUnsignedShort(); attributes > 0; attributes--) {
                boolean isCode = "Code".equals(texts.get(in.readUnsignedShort()));
                ByteBuffer attribute = ByteBuffer.wrap(in.readNBytes(in.readInt()));
                if (isCode) {
                    methods.put(member, instructionsIn(attribute.slice(8, attribute.getInt(4))));
                }
            }
        }
    }

    private static List<Instruction> instructionsIn(ByteBuffer code) throws IOException {
        List<Instruction> all = new ArrayList<>();
        for (int at = 0; at < code.limit(); at += lengthAt(code, at)) {
            boolean isWide = Byte.toUnsignedInt(code.get(at)) == WIDE;
            int opcode = Byte.toUnsignedInt(code.get(isWide ? at + 1 : at));
            boolean isStore = (opcode >= ISTORE && opcode < ISTORE_0) || opcode == IINC;
            if (isStore || (opcode >= ILOAD && opcode < ILOAD_0)) {
                all.add(new Instruction(
                        isStore ? ISTORE : ILOAD,
                        isWide ? code.getChar(at + 2) : Byte.toUnsignedInt(code.get(at + 1))));
            } else if (opcode >= ILOAD_0 && opcode < ALOAD_0 + 4) {
                all.add(new Instruction(ILOAD, (opcode - ILOAD_0) % 4));
            } else if (opcode >= ISTORE_0 && opcode < ISTORE_0 + 20) {
                all.add(new Instruction(ISTORE, (opcode - ISTORE_0) % 4));
            } else {
                all.add(new Instruction(opcode, opcode == GETFIELD || opcode == PUTFIELD ? code.getChar(at + 1) : 0));
            }
        }
        return all;
    }

    private static int lengthAt(ByteBuffer code, int at) throws IOException {
        int opcode = Byte.toUnsignedInt(code.get(at));
        if (opcode >= LENGTHS.length()) {
            throw new IOException("An instruction has the unknown opcode " + opcode);
        }
        int aligned = (at + 4) & ~3;
        return switch (opcode) {
            case TABLESWITCH -> aligned - at + 16 + 4 * (code.getInt(aligned + 8) - code.getInt(aligned + 4));
            case LOOKUPSWITCH -> aligned - at + 8 + 8 * code.getInt(aligned + 4);
            case WIDE -> Byte.toUnsignedInt(code.get(at + 1)) == IINC ? 6 : 4;
            default -> LENGTHS.charAt(opcode) - '0';
        };
    }
}
