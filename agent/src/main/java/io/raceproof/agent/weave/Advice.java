package io.raceproof.agent.weave;

import java.lang.annotation.ElementType;
import java.lang.annotation.Target;

/**
 * The annotations that bind advice to library methods. Advice is a static, non-private method of a
 * class whose name ends in {@code Advice}, in a {@link Hook}'s package. It is called, not inlined.
 * Each parameter carries one binding annotation and is cast to its declared type. An exception that
 * advice throws never reaches the host, unless it is a {@link HostException}.
 */
public final class Advice {
  private Advice() {}

  /** Runs before the method's body. By default its result becomes the invocation's state. */
  @Target(ElementType.METHOD)
  public @interface Before {
    /**
     * Binary names of the classes that declare the method. Subclasses are not matched. One {@code
     * *} stands for any text.
     */
    String[] type();

    /**
     * Method names, each with an optional descriptor prefix, such as {@code write([BII)}. A final
     * {@code *} stands for the rest of a name.
     */
    String[] method();

    /** Whether a version of the library may lack the method without turning the hook off. */
    boolean optional() default false;

    /** The index of the argument that the advice's result replaces. */
    int replaceArgument() default -1;

    /** Whether a non-null result skips the body and is returned, unboxed if necessary. */
    boolean skipBody() default false;
  }

  /**
   * Runs when the method returns, and also when it throws if a parameter is {@link Thrown}. A
   * non-void advice replaces the method's result. Constructors are named {@code <init>}.
   */
  @Target(ElementType.METHOD)
  public @interface After {
    String[] type();

    String[] method();

    boolean optional() default false;
  }

  /**
   * Runs when a method that returns an object throws, after any {@link After} advice. One parameter
   * must be {@link Thrown}. The method returns the advice's result instead, unless that is null.
   */
  @Target(ElementType.METHOD)
  public @interface Recover {
    String[] type();

    String[] method();

    boolean optional() default false;
  }

  /**
   * Runs before each call in the method's body to the instance method {@code call}, which has no
   * parameters. The advice takes that call's receiver as {@link This} and returns the one to use.
   */
  @Target(ElementType.METHOD)
  public @interface AtCall {
    String[] type();

    String[] method();

    String call();

    boolean optional() default false;
  }

  /**
   * Runs in place of a public instance method. The advice returns null to let the body run, or else
   * the method's result, with {@link BridgeSupport#NULL_RESULT} for null and void.
   */
  @Target(ElementType.METHOD)
  public @interface Instead {
    String[] type();

    String[] method();

    boolean optional() default false;
  }

  /** All arguments, boxed in a new array. */
  @Target(ElementType.PARAMETER)
  public @interface Arguments {}

  /** The instrumented method's name and parameter descriptors, such as {@code write([BII)}. */
  @Target(ElementType.PARAMETER)
  public @interface MethodSignature {}

  /** The receiver. Not available before a constructor. */
  @Target(ElementType.PARAMETER)
  public @interface This {}

  /** The argument at this index, as the method's body received it. */
  @Target(ElementType.PARAMETER)
  public @interface Argument {
    int value();
  }

  /** The value of an instance field that the instrumented class itself declares. */
  @Target(ElementType.PARAMETER)
  public @interface Field {
    String value();
  }

  /**
   * The object that this public method without parameters returns, or null unless the instrumented
   * class itself declares the method. The call is cheaper than one through an interface.
   */
  @Target(ElementType.PARAMETER)
  public @interface Getter {
    String value();
  }

  /** The result of the same advice class's {@link Before} advice on this invocation. */
  @Target(ElementType.PARAMETER)
  public @interface State {}

  /** The method's result; null or zero if it threw or is void. */
  @Target(ElementType.PARAMETER)
  public @interface Return {}

  /** What the method threw, or null. */
  @Target(ElementType.PARAMETER)
  public @interface Thrown {}

  /** The instrumented method's name. */
  @Target(ElementType.PARAMETER)
  public @interface MethodName {}
}
