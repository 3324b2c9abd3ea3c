#include "drivers/prefix_file/csv_reader.h"

#include <gmock/gmock.h>

namespace fogrelay::prefix_file {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(CsvReaderTest, ReadsTheSameLocationFromEachSpreadsheetDialect) {
  for (const std::string_view text : {
           "prefix,site_id,isp,domain\n192.0.2.0/24,3,Télé Net,7\n",
           "\ufeffprefix,site_id,isp,domain\r\n192.0.2.0/24,3,Télé Net,7",
           "prefix,site_id,isp,domain\r192.0.2.0/24,3,Télé Net,7\r",
           "sep=;\n\"Prefix\";\"Site ID\";\"ISP\";\"Domain\"\n\"192.0.2.0/24\";3,0;\"Télé "
           "Net\";7,0\n",
           "ISP\tFailure domain\tNetwork\tSite\nTélé Net\t007\t192.0.2.0/24\t03\n",
           "Prefix table,,,\n,,,\nprefix,site,isp,domain,,\n\n192.0.2.0/24,3.0,Télé "
           "Net,7.00,,\n,,,\n",
           "# From \"ipam\"\n,prefix,site,isp,domain,notes\n,192.0.2.0/24,3,Télé "
           "Net,7,\"a,\n\"\"b\"\"\"\n",
           "prefix,site,isp,domain\n192.0.2.0/24,3,Te\u0301le\u0301 Net,7\n",
           "cidr | site | isp | domain\n 192.0.2.0/24\u00a0| 3 | Télé Net | 7\n \t\n",
           "prefix,site,isp,domain\n192.0.2.0/24,3,Télé "
           "Net,7\nprefix,site,isp,domain\n192.0.2.0/24,3,télé NET,7",
       }) {
    const PrefixTable table = parse_prefix_csv(text);
    const Location location = table.find_location(*parse_ip_address("192.0.2.9"));
    EXPECT_EQ(table.get_prefix_count(), 1) << text;
    EXPECT_EQ(location, (Location{3, 7, derive_name_id("Télé Net")})) << text;
    EXPECT_EQ(table.get_isp_name(location.isp_id), "Télé Net") << text;
  }
}

TEST(CsvReaderTest, LeavesEmptyCellsAndAbsentColumnsUnknown) {
  const PrefixTable table =
      parse_prefix_csv("prefix\tsite\tisp\n2001:db8::/32\t\t64500\n10.0.0.0/8\t0\n");
  EXPECT_EQ(table.find_location(*parse_ip_address("2001:db8::1")), Location{.isp_id = 64500});
  EXPECT_EQ(table.find_location(*parse_ip_address("10.0.0.1")), Location{.site_id = 0});
}

TEST(CsvReaderTest, LeavesTheMissingValuesOfExportsUnknown) {
  for (const std::string cell : {"#N/A", "#REF!", "NULL", "NaN", "None", "\\N", "-"}) {
    const PrefixTable table = parse_prefix_csv("isp,domain,prefix,site\n" + cell + ',' + cell +
                                               ",10.0.0.0/8,3\n,7,11.0.0.0/8," + cell);
    EXPECT_EQ(table.find_location(*parse_ip_address("10.0.0.1")), Location{.site_id = 3}) << cell;
    EXPECT_EQ(table.find_location(*parse_ip_address("11.0.0.1")), Location{.domain_id = 7}) << cell;
  }
}

TEST(CsvReaderTest, NamesTheLineAndTheCauseOfEachError) {
  const std::string header = "prefix,site_id,isp,domain\r\n\r\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "the header row prefix,site_id,isp,domain_id"},
      {"192.0.2.0/24,3,a,7\n", "the header row"},
      {"prefix,stie,isp,domain\n",
       "line 1: the title \"stie\" is invalid: rename it if it means site_id"},
      {std::string{"\xff\xfep\0,\0", 6}, "as UTF-16 and UTF-32 do"},
      {"prefix,site,site_id\n", "an earlier column is site_id too"},
      {header + "192.0.2/24,3,a,7", "line 3: prefix \"192.0.2/24\" is invalid"},
      {header + ",3,a,7", "line 3: prefix \"\" is invalid"},
      {header + "192.0.2.0/24,1.000,a,7", "site_id \"1.000\" is invalid"},
      {header + "192.0.2.0/24,-1,a,7", "site_id \"-1\" is invalid"},
      {header + "192.0.2.0/24,4294967296,a,7", "from 0 to 4294967295"},
      {header + "192.0.2.0/24,3,Net, Inc.,7", "the header has only 4 columns"},
      {header + "192.0.2.0/24,3,T\xe9l\xe9,7", "save the file as CSV UTF-8"},
      {header + "192.0.2.0/24,3,a\ab,7", "line 3: isp \"a?b\" is invalid"},
      {header + "192.0.2.0/24,3,\"a,7\n10.0.0.0/8,1,b,2\n",
       "line 3: the row lacks a closing quote"},
      {header + "192.0.2.0/24,3,a\"b,7", "a quote must enclose a whole cell"},
      {header + std::string(70'000, 'a'), "the row exceeds 65536 bytes"},
      {header + "10.0.0.0/8,1,a,1\n10.0.0.0/8,2,a,1", "rows 3 and 4 give 10.0.0.0/8"}};
  for (const auto& item : cases) {
    EXPECT_THAT([&] { return parse_prefix_csv(item.first); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(item.second)));
  }
}

}  // namespace
}  // namespace fogrelay::prefix_file
