package dev.hawser.launch;

import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.util.Arrays;

/** Runs a main class for as long as a parent lives. The arguments are the parent's pid, the class, and its own. */
public final class ChildMain {
    private ChildMain() {}

    public static void main(String[] arguments) throws Throwable {
        Runnable halt = () -> Runtime.getRuntime().halt(1);
        ProcessHandle.of(Long.parseLong(arguments[0]))
                .ifPresentOrElse(parent -> parent.onExit().thenRun(halt), halt);
        Method main = Class.forName(arguments[1]).getMethod("main", String[].class);
        main.setAccessible(true);
        MethodHandles.lookup().unreflect(main).invoke(Arrays.copyOfRange(arguments, 2, arguments.length));
    }
}
