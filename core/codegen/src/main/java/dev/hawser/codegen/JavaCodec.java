package dev.hawser.codegen;

import dev.hawser.codegen.Encoding.Primitive;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.lang.model.element.TypeElement;
import javax.lang.model.util.Types;
import org.jspecify.annotations.Nullable;

/** Writes the source of one codec. The code is what one would write by hand: static methods, and no reflection. */
final class JavaCodec {
    private static final String READ_OPTIONAL = """
            OptionalFields optional = OptionalFields.NONE;
            if (kind == OptionalFields.MARK) {
                optional = OptionalFields.read(in);
                kind = in.readByte();
            }""";

    private final Types types;
    private final @Nullable Messages family;

    /** The class's private members, each made when it is first needed. */
    private final Map<String, String> members = new LinkedHashMap<>();

    private JavaCodec(Types types, @Nullable Messages family) {
        this.types = types;
        this.family = family;
    }

    static String of(Messages family, String packageName, Types types) {
        var codec = new JavaCodec(types, family);
        String dispatch = family.layouts().stream()
                .map(layout -> "if (message instanceof %s one) {\n    %s(one, out);\n} else "
                        .formatted(layout.type(), codec.messageWriter(layout)))
                .collect(Collectors.joining());
        String optional = family.layouts().stream()
                .filter(layout -> !layout.optionalFields().isEmpty())
                .map(layout -> "if (message instanceof %s one) {\n    %s(one, out);\n}\n"
                        .formatted(layout.type(), codec.optionalWriter(layout)))
                .collect(Collectors.joining());
        String methods = """
                static void write(%1$s message, ByteWriter out) {
                %4$s    writeWithoutOptionalFields(message, out);
                }

                static void writeWithoutOptionalFields(%1$s message, ByteWriter out) {
                %2$s}

                static %1$s read(ByteReader in) {
                    return %3$s(in);
                }
                """.formatted(
                        family.type(),
                        (dispatch + "{\n    throw new AssertionError(message + \" must write itself\");\n}").indent(4),
                        codec.messageReader(family.type()),
                        optional.indent(4));
        return codec.file(packageName, family.type(), methods);
    }

    static String of(Layout value, String packageName, Types types) {
        var codec = new JavaCodec(types, null);
        String methods = """
                static void write(%1$s value, ByteWriter out) {
                    %2$s(value, out);
                }

                static %1$s read(ByteReader in) {
                    return %3$s(in);
                }
                """.formatted(value.type(), codec.fieldsWriter(value), codec.fieldsReader(value));
        return codec.file(packageName, value.type(), methods);
    }

    private String file(String packageName, TypeElement type, String methods) {
        return """
                package %1$s;

                import dev.hawser.kernel.bytes.*;

                /** Is generated from {@link %2$s}. Change that. */
                @SuppressWarnings({"all", "NullAway"})
                final class %2$sCodec {
                %3$s}
                """.formatted(
                packageName, type.getSimpleName(), (methods + "\n" + String.join("\n", members.values())).indent(4));
    }

    private String member(String prefix, TypeElement type, Supplier<String> sourceWithName) {
        String name = prefix + type.toString().replaceFirst("^[a-z0-9.]+", "").replace(".", "_");
        if (members.putIfAbsent(name, "") == null) {
            members.put(name, sourceWithName.get().replace("#NAME", name));
        }
        return name;
    }

    private String messageWriter(Layout layout) {
        return member("writeWhole", layout.type(), () -> {
            String kind = layout.kinds().get(0).toString();
            for (Layout.Field field : layout.fields()) {
                Wire.Longer longer = field.longer();
                if (longer != null) {
                    String value = "value." + field.name() + "()";
                    String isUsed = longer.otherwise().isEmpty()
                            ? isSet(field.encoding(), value)
                            : value + " != value." + longer.otherwise() + "()";
                    kind = isUsed + " ? " + longer.value() + " : " + kind;
                }
            }
            return writer(layout, "int kind = " + kind + ";\nout.writeByte(kind);\n");
        });
    }

    private String optionalWriter(Layout layout) {
        return member("writeOptional", layout.type(), () -> {
            var body = new StringBuilder("ByteWriter gathered = null;\n");
            for (Layout.Field field : layout.optionalFields()) {
                String value = "value." + field.name() + "()";
                body.append("if (%s) { gathered = OptionalFields.add(gathered, %d, field -> { %s }); }\n"
                        .formatted(
                                isSet(field.encoding(), value), field.tag(), write(field.encoding(), value, "field")));
            }
            return "private static void #NAME(%s value, ByteWriter out) {\n%s}\n"
                    .formatted(layout.type(), (body + "OptionalFields.write(gathered, out);").indent(4));
        });
    }

    private String fieldsWriter(Layout layout) {
        return member("write", layout.type(), () -> writer(layout, ""));
    }

    private String writer(Layout layout, String start) {
        var body = new StringBuilder(start);
        for (Layout.Field field : layout.inWrittenOrder()) {
            String statement = write(field.encoding(), "value." + field.name() + "()", "out");
            body.append(field.kinds().isEmpty() ? statement : "if (%s) { %s }".formatted(hasField(field), statement));
            body.append('\n');
        }
        return "private static void #NAME(%s value, ByteWriter out) {\n%s}\n"
                .formatted(layout.type(), body.toString().indent(4));
    }

    private String write(Encoding encoding, String value, String out) {
        if (encoding instanceof Primitive primitive) {
            return out + "." + primitive.javaWrite.replace("$", value) + ";";
        } else if (encoding instanceof Encoding.Choice) {
            return "%s.writeEnum(%s);".formatted(out, value);
        } else if (encoding instanceof Encoding.ListOf list) {
            return "%1$s.writeList(%2$s, (%1$sItem, %1$sList) -> { %3$s });"
                    .formatted(out, value, write(list.item(), out + "Item", out + "List"));
        } else if (encoding instanceof Encoding.Maybe maybe) {
            return "%1$s.writeBoolean(%2$s != null); if (%2$s != null) { %3$s }"
                    .formatted(out, value, write(maybe.value(), value, out));
        } else if (encoding instanceof Encoding.Inline inline) {
            return "%s(%s, %s);".formatted(fieldsWriter(inline.layout()), value, out);
        }
        return "%s.%s(%s);".formatted(value, encoding instanceof Encoding.Own own ? own.writer() : "write", out);
    }

    /** The reader refuses other kinds before it reads on, so that hostile input cannot nest a message in itself. */
    private String messageReader(TypeElement type) {
        Messages all = family;
        if (all == null) {
            throw new Layouts.Flaw(type, "Only a message can hold another");
        }
        boolean takesAny = types.isSubtype(all.type().asType(), type.asType());
        return member("readWhole", type, () -> {
            var cases = new StringBuilder();
            for (Layout layout : all.layouts()) {
                if (types.isSubtype(layout.type().asType(), type.asType())) {
                    String arguments = (layout.kinds().size() > 1 ? "in, kind" : "in")
                            + (layout.optionalFields().isEmpty() ? "" : ", optional");
                    cases.append(
                            "case %s -> %s(%s);\n".formatted(listOf(layout.kinds()), fieldsReader(layout), arguments));
                }
            }
            if (takesAny && !all.kindsByHand().isEmpty()) {
                cases.append("case %s -> %s.readByHand(kind, in);\n".formatted(listOf(all.kindsByHand()), all.type()));
            }
            String refusal = takesAny ? "unknown kind of message " : "no " + type.getSimpleName() + " has the kind ";
            return """
                    private static %s #NAME(ByteReader in) {
                        int kind = in.readByte();
                    %s    return switch (kind) {
                    %s        default -> throw new MalformedException("%s" + kind);
                        };
                    }
                    """.formatted(
                            type,
                            all.reader() == Wire.Reader.LOG ? "" : READ_OPTIONAL.indent(4),
                            cases.toString().indent(8),
                            refusal);
        });
    }

    private String fieldsReader(Layout layout) {
        return member("read", layout.type(), () -> {
            var body = new StringBuilder();
            for (Layout.Field field : layout.inWrittenOrder()) {
                String value = read(field.encoding(), "in");
                if (!field.kinds().isEmpty()) {
                    Wire.Longer longer = field.longer();
                    String absent = longer == null || longer.otherwise().isEmpty()
                            ? empty(field.encoding())
                            : "_" + longer.otherwise();
                    value = "%s ? %s : %s".formatted(hasField(field), value, absent);
                }
                body.append("%s = %s;\n".formatted(variableFor(field), value));
            }
            for (Layout.Field field : layout.optionalFields()) {
                body.append("%s = optional.get(%d, in, field -> %s, %s);\n"
                        .formatted(
                                variableFor(field),
                                field.tag(),
                                read(field.encoding(), "field"),
                                empty(field.encoding())));
            }
            String arguments =
                    layout.fields().stream().map(field -> "_" + field.name()).collect(Collectors.joining(", "));
            body.append("var value = new %s(%s);\n".formatted(layout.type(), arguments));
            body.append(layout.isChecked() ? "value.requireWellFormed();\nreturn value;" : "return value;");
            return "private static %s #NAME(ByteReader in%s) {\n%s}\n"
                    .formatted(
                            layout.type(),
                            (layout.kinds().size() > 1 ? ", int kind" : "")
                                    + (layout.optionalFields().isEmpty() ? "" : ", OptionalFields optional"),
                            body.toString().indent(4));
        });
    }

    private static String variableFor(Layout.Field field) {
        return field.type().toString().replaceAll("@\\S+ ", "") + " _" + field.name();
    }

    private String read(Encoding encoding, String in) {
        if (encoding instanceof Primitive primitive) {
            return primitive.javaRead.replace("$", in);
        } else if (encoding instanceof Encoding.Choice choice) {
            String constants = member(
                    "ALL_",
                    choice.type(),
                    () -> "private static final %1$s[] #NAME = %1$s.values();\n".formatted(choice.type()));
            return "%s.readEnum(%s)".formatted(in, constants);
        } else if (encoding instanceof Encoding.ListOf list) {
            return list.reader() != null
                    ? "%s(%s)".formatted(list.reader(), in)
                    : "%1$s.readList(%1$sList -> %2$s)".formatted(in, read(list.item(), in + "List"));
        } else if (encoding instanceof Encoding.Maybe maybe) {
            return "(%s.readBoolean() ? %s : null)".formatted(in, read(maybe.value(), in));
        } else if (encoding instanceof Encoding.Inline inline) {
            return "%s(%s)".formatted(fieldsReader(inline.layout()), in);
        } else if (encoding instanceof Encoding.Own own) {
            return "%s.%s(%s)".formatted(own.type(), own.reader(), in);
        }
        return "%s(%s)".formatted(messageReader(((Encoding.Nested) encoding).type()), in);
    }

    /** Returns what a field holds that has not been sent. A class that encodes itself must have {@code NONE} and {@code isEmpty}. */
    private static String empty(Encoding encoding) {
        if (encoding instanceof Primitive primitive) {
            return primitive.javaEmpty;
        } else if (encoding instanceof Encoding.Choice choice) {
            return choice.type() + "." + choice.constants().get(0);
        } else if (encoding instanceof Encoding.Own own) {
            return own.type() + ".NONE";
        }
        return encoding instanceof Encoding.ListOf ? "java.util.List.of()" : "null";
    }

    private static String isSet(Encoding encoding, String value) {
        if (encoding == Primitive.SLICE || encoding == Primitive.COPIED_SLICE) {
            return value + ".length() > 0";
        } else if (encoding == Primitive.ARRAY) {
            return value + ".length > 0";
        } else if (encoding == Primitive.STRING
                || encoding instanceof Encoding.ListOf
                || encoding instanceof Encoding.Own) {
            return "!" + value + ".isEmpty()";
        }
        return value + " != " + empty(encoding);
    }

    private static String hasField(Layout.Field field) {
        return field.kinds().stream().map(kind -> "kind == " + kind).collect(Collectors.joining(" || "));
    }

    private static String listOf(List<Integer> kinds) {
        return kinds.stream().map(String::valueOf).collect(Collectors.joining(", "));
    }
}
