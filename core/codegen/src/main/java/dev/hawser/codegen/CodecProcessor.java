package dev.hawser.codegen;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import javax.annotation.processing.AbstractProcessor;
import javax.annotation.processing.RoundEnvironment;
import javax.annotation.processing.SupportedAnnotationTypes;
import javax.lang.model.SourceVersion;
import javax.lang.model.element.TypeElement;
import javax.lang.model.util.ElementFilter;
import javax.tools.Diagnostic;
import javax.tools.FileObject;
import javax.tools.StandardLocation;

/** Writes the codecs among a module's generated sources. The TypeScript and the tables go there too, and are then copied and committed. */
@SupportedAnnotationTypes("dev.hawser.codegen.Wire.*")
public final class CodecProcessor extends AbstractProcessor {
    @Override
    public SourceVersion getSupportedSourceVersion() {
        return SourceVersion.latestSupported();
    }

    @Override
    public boolean process(Set<? extends TypeElement> annotations, RoundEnvironment round) {
        try {
            generate(round);
        } catch (Layouts.Flaw flaw) {
            processingEnv.getMessager().printMessage(Diagnostic.Kind.ERROR, flaw.getMessage(), flaw.where);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return false;
    }

    private void generate(RoundEnvironment round) throws IOException {
        var layouts = new Layouts(round.getRootElements());
        for (TypeElement type : ElementFilter.typesIn(round.getElementsAnnotatedWith(Wire.Value.class))) {
            writeCodec(type, JavaCodec.of(layouts.of(type), packageOf(type), processingEnv.getTypeUtils()));
        }
        List<Messages> ofProcesses = new ArrayList<>();
        for (TypeElement type : ElementFilter.typesIn(round.getElementsAnnotatedWith(Wire.Family.class))) {
            Messages family = layouts.ofFamily(type);
            writeCodec(type, JavaCodec.of(family, packageOf(type), processingEnv.getTypeUtils()));
            if (family.concernsProcesses()) {
                ofProcesses.add(family);
            }
        }
        if (!ofProcesses.isEmpty()) {
            ofProcesses.sort(Comparator.comparing(Messages::reader));
            writeResource("messages.ts", TypeScriptCodec.of(ofProcesses));
            writeResource("wire-messages.md", Tables.of(ofProcesses, processingEnv.getElementUtils()));
        }
    }

    private String packageOf(TypeElement type) {
        return processingEnv
                .getElementUtils()
                .getPackageOf(type)
                .getQualifiedName()
                .toString();
    }

    private void writeCodec(TypeElement type, String source) throws IOException {
        write(
                processingEnv.getFiler().createSourceFile(packageOf(type) + "." + type.getSimpleName() + "Codec", type),
                source);
    }

    private void writeResource(String name, String text) throws IOException {
        write(processingEnv.getFiler().createResource(StandardLocation.SOURCE_OUTPUT, "", name), text);
    }

    private static void write(FileObject file, String text) throws IOException {
        try (Writer out = file.openWriter()) {
            out.write(text);
        }
    }
}
