# Failing random schedules

## After 0.4.0

Each row is a batch of unused seeds on the build of that moment, which also had other developers' changes. No batch ran on the final build.
[The journal](../schedule-failures-after-0.4.0.md) has the causes.

| Build | Mild | Transient | Severe | At a match boundary |
|---|---|---|---|---|
| Before the fixes | 1 of 73 | 1 of 70 | 34 of 220 | 21 of 207 |
| Without the spinning player | 0 of 126 | 0 of 124 | 18 of 379 | 4 of 268 |
| A later build | 1 of 193 | 2 of 189 | 20 of 575 | 6 of 503 |
| The last four builds, from the rounds of denied players on | 2 of 194 | 0 of 184 | 11 of 576 | 5 of 323 |

## At 70b4fb0

244 of the 10,000 seeds from 15,000,000 fail. An earlier run from seed 14,000,000, at `2e0776c`, was stopped after about 3,500
schedules, because it led to two fixes of the roles and one of the audit.

| Class | Rule | Rate | Seeds |
|---|---|---|---|
| mild | `window_p99_over_3_s` | 21 of 2,000 | 15000500, 15000520, 15001548, 15001728, 15001768, 15001880, 15003228, 15003668, 15004216, 15004872, 15005288, 15005912, 15006396, 15006688, 15006888, 15007080, 15008908, 15009260, 15009388, 15009572, 15009736 |
| mild | `run_p99_over_3_s` | 9 of 2,000 | 15000500, 15000520, 15001880, 15003228, 15006396, 15006888, 15008908, 15009572, 15009736 |
| transient | `window_p99_over_3_s` | 17 of 2,000 | 15000744, 15000809, 15001189, 15001319, 15003699, 15003959, 15004494, 15005604, 15006199, 15006389, 15006734, 15006824, 15008249, 15008824, 15009074, 15009124, 15009499 |
| transient | `below_entitlement` | 8 of 2,000 | 15002004, 15002049, 15002224, 15003004, 15003259, 15004089, 15005934, 15008409 |
| transient | `run_p99_over_3_s` | 2 of 2,000 | 15001319, 15003959 |
| transient | `rendition_lowered` | 2 of 2,000 | 15002049, 15006789 |
| transient | `player_not_playing` | 1 of 2,000 | 15002414 |
| severe | `join_unanswered` | 35 of 6,000 | 15000415, 15000425, 15000455, 15000737, 15001207, 15001407, 15001675, 15001711, 15002351, 15002421, 15002451, 15003441, 15004335, 15004582, 15004657, 15004905, 15005247, 15005313, 15005487, 15005557, 15005983, 15006655, 15006837, 15007031, 15007543, 15007605, 15007901, 15008237, 15008261, 15008565, 15008627, 15008755, 15008891, 15009321, 15009645 |
| severe | `below_entitlement` | 26 of 6,000 | 15000055, 15000582, 15000667, 15000783, 15000935, 15001538, 15002225, 15002273, 15002711, 15003413, 15003763, 15003867, 15004113, 15004341, 15004870, 15005047, 15005293, 15005661, 15005687, 15005833, 15006307, 15006635, 15008181, 15008883, 15009358, 15009986 |
| severe | `no_second_edge_asked` | 23 of 6,000 | 15000621, 15000667, 15001557, 15001781, 15001785, 15002185, 15002525, 15002773, 15003371, 15003977, 15004341, 15004582, 15004697, 15005803, 15005837, 15006585, 15006667, 15006911, 15006923, 15008735, 15009203, 15009350, 15009701 |
| severe | `player_not_playing` | 22 of 6,000 | 15000271, 15000437, 15000797, 15000935, 15001686, 15001785, 15002273, 15003121, 15003807, 15004297, 15004341, 15004430, 15006555, 15006607, 15006613, 15006635, 15006665, 15006838, 15008463, 15008475, 15008717, 15009986 |
| severe | `no_edge_asked` | 19 of 6,000 | 15000381, 15000485, 15001333, 15001437, 15001785, 15002211, 15002223, 15002278, 15004341, 15005241, 15005522, 15005710, 15006433, 15006667, 15007597, 15008217, 15008481, 15008717, 15009941 |
| severe | `decodable_chunk_skipped` | 18 of 6,000 | 15000041, 15000063, 15000697, 15001701, 15001943, 15002061, 15002237, 15002387, 15002845, 15003522, 15003738, 15004050, 15005001, 15006683, 15007071, 15007823, 15008573, 15009865 |
| severe | `fog_stripe_revoked` | 17 of 6,000 | 15001135, 15001537, 15001607, 15002711, 15003471, 15004065, 15004131, 15004907, 15005106, 15005671, 15007007, 15007507, 15007633, 15007883, 15008233, 15008513, 15008527 |
| severe | `skip_not_logged` | 16 of 6,000 | 15000823, 15001762, 15002351, 15002382, 15003146, 15004050, 15004526, 15004611, 15005501, 15005557, 15008282, 15008510, 15008638, 15008741, 15009477, 15009946 |
| severe | `direct_stripe_stopped` | 8 of 6,000 | 15000326, 15000815, 15003126, 15003482, 15004218, 15004561, 15006443, 15008730 |
| severe | `direct_stripe_revoked` | 6 of 6,000 | 15001033, 15006402, 15006610, 15007202, 15008153, 15009442 |
| severe | `fog_stripe_stopped` | 6 of 6,000 | 15003006, 15003471, 15004051, 15005926, 15007507, 15009777 |
| severe | `rendition_lowered` | 6 of 6,000 | 15004113, 15004341, 15005047, 15008387, 15009515, 15009986 |
| severe | `join_overtook_lowered_player` | 4 of 6,000 | 15001630, 15002513, 15002711, 15003957 |
| severe | `rendition_not_restored` | 3 of 6,000 | 15001817, 15002273, 15004870 |
| severe | `bandwidth_not_kept` | 3 of 6,000 | 15004817, 15009618, 15009793 |
| severe | `join_took_withdrawn_room` | 3 of 6,000 | 15007803, 15008447, 15009326 |
| severe | `admitted_during_overload` | 2 of 6,000 | 15000370, 15003123 |
| severe | `wait_not_reported` | 2 of 6,000 | 15004431, 15007875 |
| severe | `too_few_stripes_asked` | 2 of 6,000 | 15005837, 15007071 |
| severe | `skip_before_deadline` | 1 of 6,000 | 15000758 |
| severe | `delivered_chunk_skipped` | 1 of 6,000 | 15003853 |
| severe | `skip_logged_for_unpublished_chunk` | 1 of 6,000 | 15009503 |

## At 4da6c56

43 of the seeds 12,000,000 to 12,001,499 fail: 300 are mild, 300 transient and 900 severe. At `35814f7`, 50 of 1,000 from seed
10,000,000 failed. Both runs have a stricter checker and harsher faults than the one at `3e33f23`.

| Class | Rule | Seeds |
|---|---|---|
| mild | `window_p99_over_3_s` | 12000092, 12000100, 12000652, 12000936, 12001008 |
| transient | `below_entitlement` | 12000304, 12001444 |
| transient | `rendition_lowered` | 12000304 |
| transient | `window_p99_over_3_s` | 12000374 |
| severe | `bandwidth_not_kept` | 12000785 |
| severe | `below_entitlement` | 12000131, 12000343, 12000653, 12001247, 12001415 |
| severe | `decodable_chunk_skipped` | 12000261, 12000575, 12000598, 12000673, 12001122, 12001142, 12001278, 12001397 |
| severe | `direct_stripe_revoked` | 12001338, 12001358 |
| severe | `direct_stripe_stopped` | 12000718 |
| severe | `fog_stripe_revoked` | 12000533, 12001253 |
| severe | `join_overtook_lowered_player` | 12000078 |
| severe | `join_unanswered` | 12000261, 12000541, 12000561, 12000577, 12000795, 12001025, 12001491 |
| severe | `no_edge_asked` | 12000373, 12001333, 12001450 |
| severe | `no_second_edge_asked` | 12000215, 12000417, 12000651 |
| severe | `player_not_playing` | 12000082, 12000653, 12001097, 12001305, 12001415 |
| severe | `skip_not_logged` | 12000598 |

## At 3e33f23

These are the failures among seeds 9,600,000 to 9,609,999 at commit `3e33f23`. `tools/random_scenarios.py --print SEED` shows a
schedule. They have not been traced. [late-requests](../late-requests.md), [restoration](../restoration.md) and
[short-outages](../short-outages.md) have the causes of earlier failures of the same rules.

| Class | Rule | Seeds |
|---|---|---|
| mild | `window_p99_over_3_s` | 9600988, 9601188, 9601452, 9602596, 9602908, 9604056, 9604180, 9604588, 9605288, 9605336, 9605436, 9605960, 9606576, 9606920, 9607280, 9608228, 9609176 |
| mild | `run_p99_over_3_s` | 9601188, 9601452, 9602908, 9605288, 9605336, 9607280 |
| mild | `below_entitlement` | 9601420, 9605836, 9606920, 9607520 |
| mild | `rendition_lowered` | 9606920, 9609392 |
| mild | `rendition_not_restored` | 9601420 |
| mild | `join_overtook_lowered_player` | 9606920 |
| transient | `window_p99_over_3_s` | 9601144, 9601369, 9601559, 9601569, 9602144, 9602389, 9602714, 9603234, 9603819, 9604179, 9604254, 9604299, 9604414, 9604924, 9605114, 9605199, 9605684, 9606039, 9607624, 9607714, 9607844, 9608179, 9609039, 9609064, 9609379, 9609999 |
| transient | `below_entitlement` | 9600659, 9601059, 9602384, 9602659, 9603819, 9604554, 9605214, 9605394, 9605684, 9607184, 9607524, 9609039, 9609134, 9609139, 9609174, 9609694, 9609814, 9609984 |
| transient | `run_p99_over_3_s` | 9605114, 9607624 |
| transient | `rendition_lowered` | 9607524, 9609139 |
| transient | `bandwidth_not_kept` | 9605734 |
| transient | `join_overtook_lowered_player` | 9609984 |
| severe | `below_entitlement` | 9600402, 9600683, 9601042, 9601170, 9601261, 9601793, 9601963, 9602175, 9602206, 9602495, 9602543, 9602731, 9603311, 9603323, 9603353, 9603441, 9603501, 9603713, 9604238, 9604321, 9604553, 9604647, 9604663, 9604818, 9604861, 9604862, 9604975, 9605421, 9605525, 9605737, 9605861, 9606287, 9606415, 9606617, 9606865, 9607237, 9607273, 9607391, 9607425, 9607521, 9608397, 9608686, 9608823, 9609001, 9609087, 9609145, 9609737 |
| severe | `player_not_playing` | 9600902, 9601337, 9601437, 9601713, 9601943, 9602398, 9602415, 9602541, 9602783, 9603397, 9603717, 9603862, 9603903, 9603991, 9604261, 9604967, 9607237, 9607261, 9607273, 9607761, 9607765, 9608381, 9608657, 9609197, 9609285, 9609386, 9609413, 9609737, 9609875 |
| severe | `no_second_edge_asked` | 9600258, 9600381, 9600762, 9602466, 9602605, 9603811, 9604447, 9604498, 9604681, 9604693, 9605043, 9605145, 9605391, 9605653, 9605707, 9606397, 9607577, 9607677, 9607775, 9607795, 9607830, 9607958, 9608005, 9608298, 9609083, 9609387, 9609638 |
| severe | `join_unanswered` | 9601127, 9601637, 9602475, 9602513, 9602903, 9603237, 9603253, 9605845, 9606421, 9607005, 9607401, 9607627, 9607827, 9608005, 9608377, 9609011 |
| severe | `direct_stripe_revoked` | 9600237, 9600431, 9600713, 9602870, 9602882, 9604133, 9606550, 9607471, 9607486, 9607677, 9608845 |
| severe | `skip_not_logged` | 9600150, 9601925, 9602343, 9602358, 9602475, 9605377, 9605858, 9607782, 9608991, 9609290 |
| severe | `rendition_lowered` | 9601955, 9602586, 9603278, 9603783, 9604578, 9604975, 9608702, 9608927, 9608945, 9609946 |
| severe | `join_overtook_lowered_player` | 9601170, 9602206, 9602326, 9602422, 9606766, 9608367, 9608683 |
| severe | `delivered_chunk_skipped` | 9601665, 9605631, 9607913, 9609307, 9609493, 9609527, 9609870 |
| severe | `wait_not_reported` | 9601611, 9602333, 9602343, 9605873, 9606503, 9609083 |
| severe | `fog_stripe_revoked` | 9601761, 9605018, 9606807, 9607478, 9608490, 9608655 |
| severe | `rendition_not_restored` | 9602495, 9603353, 9604647, 9604663, 9608683, 9609001 |
| severe | `join_took_withdrawn_room` | 9600065, 9601387, 9608162 |
| severe | `no_edge_asked` | 9600258, 9606975, 9609083 |
| severe | `bandwidth_not_kept` | 9602845, 9603222, 9604261 |
| severe | `admitted_during_overload` | 9603833, 9605287, 9606723 |
| severe | `too_few_stripes_asked` | 9600381, 9603485 |
| severe | `fog_stripe_stopped` | 9600530, 9608773 |
| severe | `direct_stripe_stopped` | 9602102, 9605126 |
| severe | `skip_logged_twice` | 9605377 |
| severe | `omission_not_logged` | 9608413 |
| severe | `skip_before_deadline` | 9609613 |

## After the span record

The new fields and the changed deadlines moved every run. Ten saved schedules stopped breaking their rule, and nine began to break one.
None of the ten counts as a fix, and the nine are not traced. Each breaks a rule that other schedules broke before.

- `random-10371` breaks `skip_not_logged`: a player on TCP with 30% loss releases nothing in its last 2 s, and reports no gap. Twelve other
  seeds of it break the same rules on 0.4.0 and on this code, and none breaks that one. It is [now fixed](../bugs/exit-after-late-chunk-reports-no-gap.md).
- `random-100120393` skips 184 chunks, so its limit of 137 was raised.
- Sixteen seeds of `random-100120055` did not show `admitted_during_overload` again, so that bug has no schedule.
