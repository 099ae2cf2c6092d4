package dev.hawser.codegen;

import java.util.List;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.TypeElement;
import org.jspecify.annotations.Nullable;

/** How one value is written. */
sealed interface Encoding {
    /** Returns the layout of a record whose components say how it is written, or null for anything else. */
    static @Nullable Layout layoutOf(Encoding encoding) {
        return encoding instanceof Inline inline ? inline.layout() : encoding instanceof Own own ? own.layout() : null;
    }

    /** Each has its name in the documents, and then its code in Java and in TypeScript, with {@code $} for the value or the reader. */
    enum Primitive implements Encoding {
        INT("int", "writeVarint($)", "$.readInt()", "0", "number", "varint($)", "$.varint()"),
        VARINT("varint", "writeVarint($)", "$.readVarint()", "0L", "number", "varint($)", "$.varint()"),
        BIG("varint", "writeVarint($)", "$.readVarint()", "0L", "bigint", "bigVarint($)", "$.bigVarint()"),
        FIXED("i64", "writeLong($)", "$.readLong()", "0L", "bigint", "i64($)", "$.i64()"),
        SIGNED("signed", "writeSigned($)", "$.readSigned()", "0L", "bigint", "signed($)", "$.signed()"),
        PLUS_ONE(
                "varint+1",
                "writeVarint($ + 1)",
                "$.readVarint() - 1",
                "0L",
                "number",
                "bigVarint(BigInt($ ?? -1) + 1n)",
                "$.varint() - 1"),
        BOOLEAN("bool", "writeBoolean($)", "$.readBoolean()", "false", "boolean", "bool($)", "$.oneOf([false, true])"),
        STRING("string", "writeString($)", "$.readString()", "\"\"", "string", "string($)", "$.string()"),
        SLICE(
                "bytes",
                "writeSlice($)",
                "$.readSlice()",
                "Slice.of(new byte[0])",
                "Uint8Array",
                "bytes($)",
                "$.bytes()"),
        COPIED_SLICE(
                "bytes",
                "writeSlice($)",
                "Slice.of($.readBytes())",
                "Slice.of(new byte[0])",
                "Uint8Array",
                "bytes($)",
                "$.bytes().slice()"),
        ARRAY("bytes", "writeBytes($)", "$.readBytes()", "new byte[0]", "Uint8Array", "bytes($)", "$.bytes().slice()");

        final String title;
        final String javaWrite;
        final String javaRead;
        final String javaEmpty;
        final String scriptType;
        final String scriptWrite;
        final String scriptRead;

        Primitive(
                String title,
                String javaWrite,
                String javaRead,
                String javaEmpty,
                String scriptType,
                String scriptWrite,
                String scriptRead) {
            this.title = title;
            this.javaWrite = javaWrite;
            this.javaRead = javaRead;
            this.javaEmpty = javaEmpty;
            this.scriptType = scriptType;
            this.scriptWrite = scriptWrite;
            this.scriptRead = scriptRead;
        }
    }

    /** A constant of an enum. */
    record Choice(TypeElement type) implements Encoding {
        List<String> constants() {
            return type.getEnclosedElements().stream()
                    .filter(member -> member.getKind() == ElementKind.ENUM_CONSTANT)
                    .map(constant -> constant.getSimpleName().toString())
                    .toList();
        }
    }

    /** A list, which the named method of a class reads if there is one. */
    record ListOf(Encoding item, @Nullable String reader) implements Encoding {}

    /** A value that may be null. */
    record Maybe(Encoding value) implements Encoding {}

    /** A class that encodes itself. The other languages derive it from its layout if it has one, and otherwise have it by hand too. */
    record Own(
            TypeElement type,
            String reader,
            String writer,
            @Nullable Layout layout) implements Encoding {}

    /** A record's components, without a kind. */
    record Inline(Layout layout) implements Encoding {}

    /** A message of the same family and of this type, with its kind. */
    record Nested(TypeElement type) implements Encoding {}
}
