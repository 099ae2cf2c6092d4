package dev.hawser.codegen;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import javax.lang.model.element.TypeElement;
import javax.lang.model.util.Elements;

/** Writes the page that lists the clients' messages, with the comments of their records. */
final class Tables {
    private final Elements elements;
    private final Map<String, String> rowsOfValues = new TreeMap<>();

    private Tables(Elements elements) {
        this.elements = elements;
    }

    static String of(List<Messages> families, Elements elements) {
        var tables = new Tables(elements);
        String messages = families.stream().map(tables::table).collect(Collectors.joining());
        return """
                # Messages

                This page is generated from the records `ToGateway` and `ToProcess`. [The wire format](wire-format.md) explains the notation, the hello, and the values that are not listed here.

                %s## Values

                | Value | Fields | Meaning |
                |---|---|---|
                %s""".formatted(messages, String.join("", tables.rowsOfValues.values()));
    }

    private String table(Messages family) {
        var table = new StringBuilder("## To the %s\n\n| Kind | Message | Fields | Meaning |\n|---|---|---|---|\n"
                .formatted(family.reader() == Wire.Reader.GATEWAY ? "gateway" : "process"));
        for (Layout layout : family.layouts()) {
            for (int kind : layout.kinds()) {
                String meaning =
                        kind == layout.kinds().get(0) ? commentOf(layout.type()) : "The same, with more fields.";
                table.append(
                        "| %d | `%s` | %s | %s |\n".formatted(kind, layout.name(), fieldsOf(layout, kind), meaning));
            }
        }
        return table + "\n";
    }

    private String fieldsOf(Layout layout, int kind) {
        String fields = layout.inWrittenOrder().stream()
                .filter(field -> field.isIn(kind))
                .map(field -> field.name() + ":" + nameOf(field.encoding()))
                .collect(Collectors.joining(" "));
        return (fields.isEmpty() ? "" : "`" + fields + "`")
                + layout.optionalFields().stream()
                        .map(field -> "<br>[optional](wire-format.md#optional-fields) %d: `%s:%s`"
                                .formatted(field.tag(), field.name(), nameOf(field.encoding())))
                        .collect(Collectors.joining());
    }

    private String nameOf(Encoding encoding) {
        Layout layout = Encoding.layoutOf(encoding);
        if (layout != null) {
            return listed(layout.type(), fieldsOf(layout, 0));
        } else if (encoding instanceof Encoding.Primitive primitive) {
            return primitive.title;
        } else if (encoding instanceof Encoding.Choice choice) {
            return listed(choice.type(), "an `enum` of `" + String.join("`, `", choice.constants()) + "`");
        } else if (encoding instanceof Encoding.ListOf list) {
            return "list<" + nameOf(list.item()) + ">";
        } else if (encoding instanceof Encoding.Maybe maybe) {
            return "maybe<" + nameOf(maybe.value()) + ">";
        }
        return encoding instanceof Encoding.Own own ? own.type().getSimpleName().toString() : "message";
    }

    private String listed(TypeElement type, String fields) {
        String name = type.getSimpleName().toString();
        rowsOfValues.put(name, "| `%s` | %s | %s |\n".formatted(name, fields, commentOf(type)));
        return name;
    }

    private String commentOf(TypeElement type) {
        return Objects.requireNonNullElse(elements.getDocComment(type), "")
                .replaceAll("\\{@(?:code|link) (?:[a-z.]+\\.|#)?([^}]*)}", "`$1`")
                .replaceAll("\\{@linkplain \\S+ ([^}]*)}", "$1")
                .replaceAll("\\.?\\s*@param (\\w+)", ".<br>`$1`:")
                .replace("<p>", "")
                .replaceAll("\\s+", " ")
                .strip();
    }
}
