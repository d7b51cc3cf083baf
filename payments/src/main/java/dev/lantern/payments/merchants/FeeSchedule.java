package dev.lantern.payments.merchants;

import dev.lantern.common.money.Currencies;
import dev.lantern.common.money.CurrencyDefinition;
import dev.lantern.payments.proto.FeePlan;
import dev.lantern.payments.proto.FeeTerms;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A plan, with its terms in each currency that has been used. Safe on any thread. */
final class FeeSchedule {
  private final FeePlan plan;
  private final Map<String, FeeTerms> termsByCurrency = new ConcurrentHashMap<>();

  FeeSchedule(FeePlan plan) {
    this.plan = plan;
  }

  FeePlan getPlan() {
    return plan;
  }

  FeeTerms getTerms(String currency) {
    FeeTerms terms = termsByCurrency.get(currency);
    return terms == null ? termsByCurrency.computeIfAbsent(currency, this::createTerms) : terms;
  }

  private FeeTerms createTerms(String currency) {
    CurrencyDefinition definition = Currencies.getCurrency(currency);
    boolean isApiCoarser = definition.apiExponent() < definition.isoExponent();
    return FeeTerms.newBuilder()
        .setRate(plan.getRate())
        .setFixedAmount(plan.getFixedAmountsOrDefault(currency, 0))
        .setRoundingUnit(isApiCoarser ? (int) definition.toMinorUnits(1) : 0)
        .build();
  }
}
