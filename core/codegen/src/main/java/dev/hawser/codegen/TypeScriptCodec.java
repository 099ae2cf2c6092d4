package dev.hawser.codegen;

import dev.hawser.codegen.Encoding.Primitive;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Writes the types of the clients' messages in TypeScript, with the encoder of those that a process sends and the decoder of the others. */
final class TypeScriptCodec {
    /** What the messages need, each made when it is first used. */
    private final Map<String, String> declarations = new TreeMap<>();

    private TypeScriptCodec() {}

    static String of(List<Messages> families) {
        var codec = new TypeScriptCodec();
        String code = families.stream()
                .map(family -> codec.union(family)
                        + (family.reader() == Wire.Reader.GATEWAY ? codec.encoder(family) : codec.decoder(family)))
                .collect(Collectors.joining("\n"));
        return """
                // Generated from the records ToGateway and ToProcess in core/kernel, whose comments say what the messages mean. Do not edit.
                import { MalformedError, type Reader } from '../kernel/reader.js';
                import type { Writer } from '../kernel/writer.js';
                import * as optionals from './optional-fields.js';
                import * as values from './values.js';

                %s
                %s""".formatted(String.join("\n", codec.declarations.values()), code);
    }

    private String declare(String name, Supplier<String> sourceWithName) {
        if (declarations.putIfAbsent(name, "") == null) {
            declarations.put(name, sourceWithName.get().replace("#NAME", name));
        }
        return name;
    }

    private String union(Messages family) {
        return family.layouts().stream()
                .map(layout -> "\n  | { kind: '%s'%s }"
                        .formatted(
                                kindOf(layout),
                                layout.fields().stream()
                                        .map(field -> "; " + property(field, family.reader() == Wire.Reader.GATEWAY))
                                        .collect(Collectors.joining())))
                .collect(Collectors.joining("", "export type " + family.name() + " =", ";\n\n"));
    }

    private String property(Layout.Field field, boolean isReadOnly) {
        boolean mayBeAbsent = !field.kinds().isEmpty() || field.tag() != 0 || field.encoding() == Primitive.PLUS_ONE;
        return field.name() + (mayBeAbsent ? "?: " : ": ") + typeOf(field.encoding(), isReadOnly);
    }

    private String typeOf(Encoding encoding, boolean isReadOnly) {
        Layout layout = Encoding.layoutOf(encoding);
        if (layout != null) {
            return declare(
                    layout.name(),
                    () -> layout.fields().stream()
                            .map(field -> "  readonly " + property(field, isReadOnly) + ";\n")
                            .collect(Collectors.joining("", "export interface #NAME {\n", "}\n")));
        } else if (encoding instanceof Primitive primitive) {
            return primitive.scriptType;
        } else if (encoding instanceof Encoding.Choice choice) {
            return "(typeof %s)[number]".formatted(constantsOf(choice));
        } else if (encoding instanceof Encoding.ListOf list) {
            return (isReadOnly ? "readonly " : "") + typeOf(list.item(), isReadOnly) + "[]";
        } else if (encoding instanceof Encoding.Maybe maybe) {
            return typeOf(maybe.value(), isReadOnly) + " | undefined";
        }
        return encoding instanceof Encoding.Own own ? "values." + own.type().getSimpleName() : "ToGateway";
    }

    private String constantsOf(Encoding.Choice choice) {
        String name = choice.type().toString().replaceFirst("^[a-z0-9.]+", "").replace(".", "_") + "S";
        return declare(
                name.toUpperCase(Locale.ROOT),
                () -> choice.constants().stream()
                        .map(constant -> Pattern.compile("_(.)")
                                .matcher(constant.toLowerCase(Locale.ROOT))
                                .replaceAll(next -> next.group(1).toUpperCase(Locale.ROOT)))
                        .collect(Collectors.joining("', '", "const #NAME = ['", "'] as const;\n")));
    }

    private String encoder(Messages family) {
        var cases = new StringBuilder();
        for (Layout layout : family.layouts()) {
            String kind = layout.kinds().get(0).toString();
            for (Layout.Field field : layout.fields()) {
                if (field.longer() != null) {
                    kind = "%s ? %d : %s".formatted(isSet(field), field.longer().value(), kind);
                }
            }
            String start = layout.kinds().size() > 1
                    ? "const kind = " + kind + ";\nout.byte(kind);\n"
                    : "out.byte(" + kind + ");\n";
            cases.append("case '%s': {\n%s}\n"
                    .formatted(
                            kindOf(layout),
                            (writeOptional(layout) + start + writeFields(layout) + "return out;").indent(2)));
        }
        return """
                export function write%1$s(out: Writer, value: %1$s): Writer {
                  switch (value.kind) {
                %2$s  }
                }
                """.formatted(family.name(), cases.toString().indent(4));
    }

    private String writeOptional(Layout layout) {
        return layout.optionalFields().isEmpty()
                ? ""
                : layout.optionalFields().stream()
                        .map(field -> "  [%d, %s ? (out) => %s : undefined],\n"
                                .formatted(
                                        field.tag(),
                                        isSet(field),
                                        write(field.encoding(), "value." + field.name() + "!")))
                        .collect(Collectors.joining("", "optionals.write(out, [\n", "]);\n"));
    }

    private String isSet(Layout.Field field) {
        if (field.encoding() instanceof Encoding.Maybe) {
            return "value." + field.name() + " !== undefined";
        } else if (field.encoding() instanceof Encoding.Choice choice) {
            return "value.%1$s && value.%1$s !== %2$s[0]".formatted(field.name(), constantsOf(choice));
        }
        boolean hasLength = field.encoding() instanceof Encoding.ListOf
                || (field.encoding() instanceof Primitive primitive && primitive.scriptType.equals("Uint8Array"));
        return "value." + field.name() + (hasLength ? "?.length" : "");
    }

    private String writeFields(Layout layout) {
        var code = new StringBuilder();
        for (Layout.Field field : layout.inWrittenOrder()) {
            String value = "value." + field.name();
            if (field.kinds().isEmpty()) {
                code.append(write(field.encoding(), value));
            } else {
                // Only a longer kind can need a list that has been left out.
                String given = value + (field.encoding() instanceof Encoding.ListOf ? " ?? []" : "!");
                code.append("if (%s) %s".formatted(hasField(field), write(field.encoding(), given)));
            }
            code.append(";\n");
        }
        return code.toString();
    }

    private String write(Encoding encoding, String value) {
        Layout layout = Encoding.layoutOf(encoding);
        if (layout != null) {
            String writer = declare(
                    "write" + layout.name(),
                    () -> "function #NAME(out: Writer, value: %s): void {\n%s}\n"
                            .formatted(layout.name(), writeFields(layout).indent(2)));
            return "%s(out, %s)".formatted(writer, value);
        } else if (encoding instanceof Primitive primitive) {
            return "out." + primitive.scriptWrite.replace("$", value);
        } else if (encoding instanceof Encoding.Choice choice) {
            return "out.byte(%s.indexOf(%s))".formatted(constantsOf(choice), value);
        } else if (encoding instanceof Encoding.ListOf list) {
            return "out.list(%s, (out, item) => %s)".formatted(value, write(list.item(), "item"));
        } else if (encoding instanceof Encoding.Maybe maybe) {
            return "out.list(%1$s === undefined ? [] : [%1$s], (out, item) => %2$s)"
                    .formatted(value, write(maybe.value(), "item"));
        }
        return "%s(out, %s)"
                .formatted(
                        encoding instanceof Encoding.Own own
                                ? "values.write" + own.type().getSimpleName()
                                : "writeToGateway",
                        value);
    }

    private String decoder(Messages family) {
        var cases = new StringBuilder();
        for (Layout layout : family.layouts()) {
            for (int kind : layout.kinds()) {
                String required = layout.inWrittenOrder().stream()
                        .filter(field -> field.isIn(kind))
                        .map(field -> ", " + readProperty(field))
                        .collect(Collectors.joining());
                String optional = layout.optionalFields().stream()
                        .map(field -> ", %s: optionals.get(optional, %d, (input) => %s)"
                                .formatted(field.name(), field.tag(), read(field.encoding())))
                        .collect(Collectors.joining());
                cases.append(
                        "case %d:\n  return { kind: '%s'%s%s };\n".formatted(kind, kindOf(layout), required, optional));
            }
        }
        return """
                export function read%1$s(input: Reader): %1$s {
                  %3$soptionals.read(input);
                  const kind = input.byte();
                  switch (kind) {
                %2$s    default:
                      throw new MalformedError(`${kind} is no kind of message`);
                  }
                }
                """.formatted(
                family.name(),
                cases.toString().indent(4),
                family.layouts().stream()
                                .allMatch(layout -> layout.optionalFields().isEmpty())
                        ? ""
                        : "const optional = ");
    }

    private String readProperty(Layout.Field field) {
        return field.name() + ": " + read(field.encoding());
    }

    private String read(Encoding encoding) {
        Layout layout = Encoding.layoutOf(encoding);
        if (layout != null) {
            return declare(
                            "read" + layout.name(),
                            () -> "const #NAME = (input: Reader): %s => ({ %s });\n"
                                    .formatted(
                                            layout.name(),
                                            layout.fields().stream()
                                                    .map(this::readProperty)
                                                    .collect(Collectors.joining(", "))))
                    + "(input)";
        } else if (encoding instanceof Primitive primitive) {
            return primitive.scriptRead.replace("$", "input");
        } else if (encoding instanceof Encoding.Choice choice) {
            return "input.oneOf(%s)".formatted(constantsOf(choice));
        } else if (encoding instanceof Encoding.ListOf list) {
            return "input.list((input) => %s)".formatted(read(list.item()));
        } else if (encoding instanceof Encoding.Maybe maybe) {
            return "input.oneOf([false, true]) ? %s : undefined".formatted(read(maybe.value()));
        }
        return "values.read%s(input)".formatted(((Encoding.Own) encoding).type().getSimpleName());
    }

    private static String hasField(Layout.Field field) {
        return field.kinds().stream().map(kind -> "kind === " + kind).collect(Collectors.joining(" || "));
    }

    private static String kindOf(Layout layout) {
        return Character.toLowerCase(layout.name().charAt(0)) + layout.name().substring(1);
    }
}
