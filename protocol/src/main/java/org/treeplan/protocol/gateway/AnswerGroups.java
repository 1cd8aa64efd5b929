package org.treeplan.protocol.gateway;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.treeplan.protocol.admission.Offer;
import org.treeplan.protocol.admission.OfferTable;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;

/** Keeps each member's latest status and offer in one poll, grouped for the coordinator. */
final class AnswerGroups {
  private final Map<MemberStatus, BitSet> agentsByStatus = new EnumMap<>(MemberStatus.class);
  private final BitSet answeredAgents = new BitSet();
  private final BitSet promptAgents = new BitSet();

  private final Map<Integer, Offer> offersByAgent = new TreeMap<>();

  void add(int agent, MemberStatus status, boolean isPrompt, Optional<Offer> offer) {
    if (offer.isPresent()) {
      offersByAgent.put(agent, offer.get());
    } else if (answeredAgents.get(agent)) {
      offersByAgent.remove(agent);
    }
    if (answeredAgents.get(agent)) {
      agentsByStatus.values().forEach(agents -> agents.clear(agent));
    }
    answeredAgents.set(agent);
    agentsByStatus.computeIfAbsent(status, unused -> new BitSet()).set(agent);
    if (isPrompt) {
      promptAgents.set(agent);
    }
  }

  void addOffer(int agent, Offer offer) {
    offersByAgent.put(agent, offer);
  }

  OfferTable listOffers() {
    OfferTable.Builder offers = new OfferTable.Builder();
    offersByAgent.forEach((agent, offer) -> offers.add(agent, offer.id(), offer.traits()));
    return offers.build();
  }

  List<Message.AnswerGroup> build() {
    List<Message.AnswerGroup> groups = new ArrayList<>();
    agentsByStatus.forEach(
        (status, agents) -> {
          BitSet selected = (BitSet) agents.clone();
          selected.and(promptAgents);
          groups.add(new Message.AnswerGroup(status, true, selected.stream().toArray()));
          selected.xor(agents);
          groups.add(new Message.AnswerGroup(status, false, selected.stream().toArray()));
        });
    groups.removeIf(group -> group.agents().length == 0);
    return groups;
  }
}
