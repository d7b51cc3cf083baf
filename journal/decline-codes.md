# The card networks' decline codes

## Problem

The ISO link knew the codes of ISO 8583:1987. Mastercard reports most online declines as 79, 82 or 83, and Visa has added 5C, 9G and 6P.
Most of those went in doubt and used an inquiry, and Mastercard's 82 was shown as a wrong security code. Codes after which the networks charge for a retry became
`generic_decline`, so merchants could not avoid the fee.

## Decisions

- **The decision stores the raw codes, and the gateway derives the rest.** More values of `DeclineReason` would have put each new code
  into the stored format. The link also cannot know the card's brand for a late response, and 82 depends on it.
- **The presence of `network_decline` selects the new error.** A replay must equal the first response, so an earlier decline gets no advice,
  not even where its reason would imply one. The leader sets the field from format 4 on.
- **05 stays `generic_decline`,** because that is the documented result of the test card that uses it.
- **91 and 96 stay unknown,** although Visa lists them as declines that may be retried. An acquirer also uses them for its own timeouts.
- **85 approves only a refund.** For a purchase it reserves no funds, so it goes in doubt.
- **The simulators store the decline that they drew.** They used to draw a code for each response, so an inquiry disagreed with the answer.

The code lists come from processors' public pages, and not from the networks' manuals. The pages disagree about 03, 62, 78 and 93, which older
lists put in Visa's category 1 and newer ones in category 2. Lantern follows the newer ones.
