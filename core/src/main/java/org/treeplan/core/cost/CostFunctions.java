package org.treeplan.core.cost;

import java.util.Map;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.function.Function;

/** The built-in and provided cost functions by name. */
final class CostFunctions {
  private static final Map<String, Function<long[], CostFunction>> FACTORIES = new TreeMap<>();

  static {
    addBuiltIn("peak", false, curve -> new PeakCost());
    addBuiltIn("variance", false, curve -> new VarianceCost());
    addBuiltIn("target", true, TargetCost::new);
    addBuiltIn("price", true, PriceCost::new);
    addBuiltIn("rss", true, curve -> new RssCost(curve, Normalization.STANDARD));
    addBuiltIn("rss-unit-length", true, curve -> new RssCost(curve, Normalization.UNIT_LENGTH));
    addBuiltIn("rss-min-max", true, curve -> new RssCost(curve, Normalization.MIN_MAX));
    addBuiltIn("rmse", true, RmseCost::new);
    addBuiltIn("xcorr", true, CorrelationCost::new);
    for (CostFunction.Provider provider : ServiceLoader.load(CostFunction.Provider.class)) {
      if (FACTORIES.putIfAbsent(provider.getName(), provider::createFunction) != null) {
        throw new IllegalStateException("cost \"" + provider.getName() + "\" is defined twice");
      }
    }
  }

  private CostFunctions() {}

  static CostFunction createFunction(String name, long[] curve) {
    Function<long[], CostFunction> factory = FACTORIES.get(name);
    if (factory == null) {
      throw new IllegalArgumentException(
          "cost is \"" + name + "\", expected one of " + FACTORIES.keySet());
    }
    return factory.apply(curve);
  }

  private static void addBuiltIn(
      String name, boolean needsCurve, Function<long[], CostFunction> factory) {
    FACTORIES.put(
        name,
        curve -> {
          if (needsCurve != (curve.length > 0)) {
            throw new IllegalArgumentException(
                "cost \"%s\" %s"
                    .formatted(
                        name,
                        needsCurve
                            ? "requires one "
                                + (name.equals("price") ? "price" : "target value")
                                + " per slot"
                            : "takes no target"));
          }
          return factory.apply(curve);
        });
  }
}
