// Checks an account name or an id that an operator has taken from a list.
#pragma once

#include <string_view>

namespace fogrelay::admin {

// Servers accept any text as an account, so a remnant of the list's format would name another one.
// Throws std::invalid_argument, naming the character, if `text` is not UTF-8, or has an invisible
// character, a quotation mark, a separator, or a space at either end. `advice` ends the message.
void validate_list_entry(std::string_view text, std::string_view advice = {});

}  // namespace fogrelay::admin
