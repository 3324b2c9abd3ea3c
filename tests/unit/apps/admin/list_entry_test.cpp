#include "apps/admin/list_entry.h"

#include <gmock/gmock.h>

namespace fogrelay::admin {
namespace {

TEST(ListEntryTest, NamesEachRemnantOfAListFormat) {
  for (const auto& [text, cause] :
       std::vector<std::pair<std::string, std::string>>{{"alice\r", "carriage return (U+000D)"},
                                                        {"alice\nbob", "line feed"},
                                                        {"alice\t17", "tab"},
                                                        {"\uFEFFalice", "byte order mark (U+FEFF)"},
                                                        {"\xFF\xFE!", "is not UTF-8"},
                                                        {"alice\xC3", "is not UTF-8"},
                                                        {"alice ", "trailing space"},
                                                        {" alice", "leading"},
                                                        {"alice\u00A0", "no-break space"},
                                                        {"ali\u200Bce", "U+200B"},
                                                        {"[\"alice\"]", "quotation mark"},
                                                        {"'alice'", "quotation mark"},
                                                        {"\u201Calice\u201D", "quotation mark"},
                                                        {"alice,bob", "comma"},
                                                        {"alice;bob", "semicolon"}}) {
    EXPECT_THAT([&entry = text] { validate_list_entry(entry); },
                testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(cause)));
  }
}

TEST(ListEntryTest, AcceptsTheSubjectsOfLoginServices) {
  for (const char* text : {"auth0|5f7c", "o'brien@example.com", "local viewer", "-hK2v_8R",
                           "Jos\u00E9", "f:1b2c:alice", "[alice,bob]", "10-24"}) {
    EXPECT_NO_THROW(validate_list_entry(text)) << text;
  }
}

}  // namespace
}  // namespace fogrelay::admin
