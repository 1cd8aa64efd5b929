package org.treeplan.core.search;

import java.util.Optional;

/** The checkpoint from which a new {@link SearchLoop} resumes. A classic run has no prices. */
public record SearchState(
    PhaseSelector.State phases, Certifier.State proofs, Optional<PriceState> prices) {}
