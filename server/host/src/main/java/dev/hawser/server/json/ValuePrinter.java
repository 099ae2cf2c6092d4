package dev.hawser.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.function.Function;

/** Writes a value's JSON part by part, with no tree between. */
record ValuePrinter(JsonGenerator out, SerializerProvider serializers, Function<Slice, JsonNode> ofLeaf) {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** The function shows each value that has no parts. */
    static String textOf(Slice value, Function<Slice, JsonNode> ofLeaf) {
        var text = new StringWriter();
        try (JsonGenerator out = JSON.createGenerator(text)) {
            new ValuePrinter(out, JSON.getSerializerProviderInstance(), ofLeaf).print(value, 0);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return text.toString();
    }

    private void print(Slice value, int depth) throws IOException {
        ByteReader.require(depth < TypedJson.MAX_DEPTH, "a value is nested too deeply");
        Tag tag = Tag.of(value);
        switch (tag) {
            case LIST -> printParts(tag, value, depth + 1);
            case SET -> printTyped("$set", tag, value, depth + 1);
            case MAP -> printTyped("$map", tag, value, depth + 1);
            case RECORD -> {
                if (looksTyped(tag.payload(value).reader())) {
                    printTyped("$record", tag, value, depth + 1);
                } else {
                    printParts(tag, value, depth + 1);
                }
            }
            default -> ofLeaf.apply(value).serialize(out, serializers);
        }
    }

    private static boolean looksTyped(ByteReader fields) {
        if (!fields.hasMore()) {
            return false;
        }
        Slice name = fields.readSlice();
        fields.skipBytes();
        return !fields.hasMore() && TypedJson.namesAType(Values.text(name));
    }

    private void printTyped(String type, Tag tag, Slice value, int depth) throws IOException {
        out.writeStartObject();
        out.writeFieldName(type);
        printParts(tag, value, depth);
        out.writeEndObject();
    }

    private void printParts(Tag tag, Slice value, int depth) throws IOException {
        ByteReader parts = tag.payload(value).reader();
        if (tag == Tag.RECORD) {
            out.writeStartObject();
            while (parts.hasMore()) {
                out.writeFieldName(Values.text(parts.readSlice()));
                print(parts.readSlice(), depth);
            }
            out.writeEndObject();
            return;
        }
        out.writeStartArray();
        while (parts.hasMore()) {
            if (tag == Tag.MAP) {
                out.writeStartArray();
                print(parts.readSlice(), depth);
                print(parts.readSlice(), depth);
                out.writeEndArray();
            } else {
                print(parts.readSlice(), depth);
            }
        }
        out.writeEndArray();
    }
}
