# Captions contained the characters of other CEA-608 services.

Status: fixed. Area: Page and packager.

**Found by** a model tester. Both pages showed a program name from XDS within CC3, and the text service T1 within CC1.
The page of `fogrelay play` also showed CC2 as CC1.

**Cause.** These services share a field, and the two decoder libraries do not separate them.

**Fix.** A filter before each decoder follows the control codes. It exists in C++ and in JavaScript, because the
overflow's captions never pass through the WebAssembly module.

**Test.** `CaptionLogTest.OmitsTheOtherServicesOfAField` and
`test_filter_omits_program_data_and_the_text_of_either_channel`.
