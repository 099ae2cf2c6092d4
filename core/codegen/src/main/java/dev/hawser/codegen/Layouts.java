package dev.hawser.codegen;

import dev.hawser.codegen.Encoding.Primitive;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.element.RecordComponentElement;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.DeclaredType;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.util.ElementFilter;

/** Reads layouts from annotated records, by the rules of {@link Wire}. */
final class Layouts {
    /** The next marks optional fields. */
    private static final int HIGHEST_KIND = 254;

    /** The annotations of classes from other modules cannot be seen. */
    private final Set<? extends Element> compiled;

    /** Says what is wrong with a description, and where. */
    static final class Flaw extends RuntimeException {
        private static final long serialVersionUID = 1;

        final transient Element where;

        Flaw(Element where, String message) {
            super(message);
            this.where = where;
        }
    }

    Layouts(Set<? extends Element> compiled) {
        this.compiled = compiled;
    }

    Messages ofFamily(TypeElement type) {
        Wire.Family family = type.getAnnotation(Wire.Family.class);
        List<Integer> byHand = Arrays.stream(family.byHand()).boxed().toList();
        Set<Integer> taken = new HashSet<>(byHand);
        List<Layout> layouts = new ArrayList<>();
        for (TypeElement message : generatedMembersOf(type).toList()) {
            Layout layout = of(message);
            for (int kind : layout.kinds()) {
                require(kind >= 1 && kind <= HIGHEST_KIND, message, "A kind must be from 1 to " + HIGHEST_KIND);
                require(taken.add(kind), message, "Another message of " + type + " has the kind " + kind);
            }
            require(
                    family.value() != Wire.Reader.LOG || layout.optionalFields().isEmpty(),
                    message,
                    "Replicas would differ if one passed over a field. Use @Longer");
            layouts.add(layout);
        }
        layouts.sort(Comparator.comparing(layout -> layout.kinds().get(0)));
        return new Messages(type, family.value(), layouts, byHand);
    }

    private static Stream<TypeElement> generatedMembersOf(TypeElement type) {
        return type.getPermittedSubclasses().stream().map(Layouts::elementOf).flatMap(member -> {
            if (member.getAnnotation(Wire.ByHand.class) != null) {
                return Stream.of();
            } else if (member.getKind() == ElementKind.INTERFACE) {
                return generatedMembersOf(member);
            }
            require(member.getAnnotation(Wire.Kind.class) != null, member, "A message needs a @Kind");
            require(!hasMethod(member, "write", 1), member, "Delete its method write, which is generated");
            return Stream.of(member);
        });
    }

    Layout of(TypeElement record) {
        Wire.Kind first = record.getAnnotation(Wire.Kind.class);
        List<Integer> kinds = new ArrayList<>(first == null ? List.of() : List.of(first.value()));
        for (RecordComponentElement component : record.getRecordComponents()) {
            Wire.Longer longer = component.getAnnotation(Wire.Longer.class);
            if (longer != null) {
                require(first != null, component, "Only a message can have further kinds");
                kinds.add(longer.value());
            }
        }
        List<Layout.Field> fields = new ArrayList<>();
        List<Integer> having = List.of();
        int lastTag = 0;
        for (RecordComponentElement component : record.getRecordComponents()) {
            Wire.Longer longer = component.getAnnotation(Wire.Longer.class);
            having = longer == null ? having : kinds.subList(kinds.indexOf(longer.value()), kinds.size());
            Encoding encoding = encodingOf(component);
            Wire.OptionalField optional = component.getAnnotation(Wire.OptionalField.class);
            if (optional != null) {
                require(
                        first != null && longer == null,
                        component,
                        "Only a message can have an optional field, in all its kinds");
                require(optional.value() > lastTag, component, "The tags of optional fields must rise from 1");
                require(
                        encoding instanceof Primitive
                                || encoding instanceof Encoding.Choice
                                || encoding instanceof Encoding.ListOf
                                || encoding instanceof Encoding.Maybe,
                        component,
                        "An optional field of this type must be @Nullable");
                lastTag = optional.value();
            }
            fields.add(new Layout.Field(
                    component.getSimpleName().toString(),
                    component.asType(),
                    encoding,
                    optional == null ? having : List.of(),
                    longer,
                    optional == null ? 0 : optional.value()));
        }
        return new Layout(record, kinds, fields, hasMethod(record, "requireWellFormed", 0));
    }

    private Encoding encodingOf(RecordComponentElement component) {
        TypeMirror type = component.getAccessor().getReturnType();
        Encoding encoding = encodingOf(type, component, false);
        boolean isNullable = type.getAnnotationMirrors().stream()
                .anyMatch(mirror -> mirror.getAnnotationType().toString().endsWith(".Nullable"));
        return isNullable ? new Encoding.Maybe(encoding) : encoding;
    }

    private Encoding encodingOf(TypeMirror type, RecordComponentElement component, boolean isItem) {
        String name = type instanceof DeclaredType
                ? elementOf(type).getSimpleName().toString()
                : type.getKind().name();
        return switch (name) {
            case "INT", "Integer" -> {
                require(numberOf(component) == Primitive.VARINT, component, "An int is always a varint");
                yield Primitive.INT;
            }
            case "LONG", "Long" -> numberOf(component);
            case "BOOLEAN", "Boolean" -> Primitive.BOOLEAN;
            case "String" -> Primitive.STRING;
            case "Slice" ->
                component.getAnnotation(Wire.Copied.class) == null ? Primitive.SLICE : Primitive.COPIED_SLICE;
            case "ARRAY" -> {
                require(type.toString().endsWith("byte[]"), component, "Use a List");
                yield Primitive.ARRAY;
            }
            case "List" -> {
                TypeMirror item = ((DeclaredType) type).getTypeArguments().get(0);
                Wire.Via via = component.getAnnotation(Wire.Via.class);
                yield new Encoding.ListOf(
                        encodingOf(item, component, true), via == null ? null : elementOf(item) + "." + via.read());
            }
            default -> {
                require(type instanceof DeclaredType, component, "A " + type + " cannot be encoded");
                yield encodingOfClass(elementOf(type), component, isItem);
            }
        };
    }

    private static Primitive numberOf(RecordComponentElement component) {
        if (component.getAnnotation(Wire.Fixed.class) != null) {
            return Primitive.FIXED;
        } else if (component.getAnnotation(Wire.Signed.class) != null) {
            return Primitive.SIGNED;
        } else if (component.getAnnotation(Wire.PlusOne.class) != null) {
            return Primitive.PLUS_ONE;
        }
        return component.getAnnotation(Wire.Big.class) == null ? Primitive.VARINT : Primitive.BIG;
    }

    private Encoding encodingOfClass(TypeElement type, RecordComponentElement component, boolean isItem) {
        Wire.Via via = component.getAnnotation(Wire.Via.class);
        if (type.getKind() == ElementKind.ENUM) {
            return new Encoding.Choice(type);
        } else if (via != null) {
            return new Encoding.Own(type, isItem ? "read" : via.read(), via.write(), null);
        } else if (component.getAnnotation(Wire.Whole.class) != null) {
            return new Encoding.Nested(type);
        } else if (hasMethod(type, "read", 1)) {
            return new Encoding.Own(
                    type, "read", "write", type.getAnnotation(Wire.Value.class) == null ? null : of(type));
        } else if (type.getKind() == ElementKind.INTERFACE) {
            return new Encoding.Nested(type);
        }
        require(
                type.getKind() == ElementKind.RECORD && isCompiled(type),
                component,
                type + " must be a record of this module, or have the methods read and write");
        Layout layout = of(type);
        require(
                layout.kinds().size() <= 1 && layout.optionalFields().isEmpty(),
                component,
                "A message with several kinds or with optional fields must be @Whole");
        return new Encoding.Inline(layout);
    }

    private boolean isCompiled(Element element) {
        return compiled.contains(element)
                || (element.getEnclosingElement() instanceof TypeElement outer && isCompiled(outer));
    }

    private static boolean hasMethod(TypeElement type, String name, int parameters) {
        List<ExecutableElement> methods = ElementFilter.methodsIn(type.getEnclosedElements());
        return methods.stream()
                .anyMatch(method -> method.getSimpleName().contentEquals(name)
                        && method.getParameters().size() == parameters);
    }

    private static TypeElement elementOf(TypeMirror type) {
        return (TypeElement) ((DeclaredType) type).asElement();
    }

    private static void require(boolean holds, Element where, String message) {
        if (!holds) {
            throw new Flaw(where, message);
        }
    }
}
